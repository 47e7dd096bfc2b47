package gate

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"circlestore/deploy/topology"
)

const (
	reportTimeout = 2 * time.Second
	vouchTimeout  = 5 * time.Second
)

// Client talks to the gates of a cluster.
type Client struct{ http *http.Client }

// NewClient speaks as the given identity.
func NewClient(identity *topology.Identity) *Client {
	return &Client{&http.Client{Transport: &http.Transport{
		TLSClientConfig:     identity.RenewingTLS(),
		DialContext:         (&net.Dialer{Timeout: reportTimeout}).DialContext,
		TLSHandshakeTimeout: reportTimeout,
	}}}
}

// Reports asks nodes for their reports, all at once.
func (c *Client) Reports(ctx context.Context, nodes []topology.Node) []Report {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	reports := make([]Report, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() {
			if c.Ask(ctx, node, "/report", &reports[i]) != nil || reports[i].Name != node.Name {
				reports[i] = Report{Name: node.Name, State: Unreachable}
			}
		})
	}
	asking.Wait()
	return reports
}

// Give hands a node an operator's order.
func (c *Client) Give(ctx context.Context, node topology.Node, order Order) error {
	return c.give(ctx, node, order, History(0).next())
}

// give names the history that an order to found begins.
func (c *Client) give(ctx context.Context, node topology.Node, order Order, history History) error {
	ctx, cancel := context.WithTimeout(ctx, vouchTimeout)
	defer cancel()
	return c.call(ctx, node, http.MethodPost, "/order/"+string(order), fmt.Append(nil, history), new(any))
}

// Found starts a new cluster on these nodes, once all have shown that their disks are empty. If the order reaches only
// some, it can be given again.
func (c *Client) Found(ctx context.Context, nodes []topology.Node) error {
	reports := c.Reports(ctx, nodes)
	if err := AllBlank(reports); err != nil {
		return err
	}
	history := History(0).next()
	for _, report := range reports {
		if report.Founding {
			history = report.History
		}
	}
	for i, node := range nodes {
		if reports[i].Founding {
			continue
		}
		if err := c.give(ctx, node, Found, history); err != nil {
			return err
		}
	}
	return nil
}

// Ask gets a path from a node's gate.
func (c *Client) Ask(ctx context.Context, node topology.Node, path string, answer any) error {
	return c.call(ctx, node, http.MethodGet, path, nil, answer)
}

func (c *Client) vouch(ctx context.Context, leader topology.Node, self Report) error {
	ctx, cancel := context.WithTimeout(ctx, vouchTimeout)
	defer cancel()
	body, err := json.Marshal(self)
	if err != nil {
		return err
	}
	return c.call(ctx, leader, http.MethodPost, "/vouch", body, new(any))
}

func (c *Client) beginHistory(ctx context.Context, survivor topology.Node) (history History, err error) {
	ctx, cancel := context.WithTimeout(ctx, vouchTimeout)
	defer cancel()
	err = c.call(ctx, survivor, http.MethodPost, "/history", nil, &history)
	return history, err
}

func (c *Client) call(ctx context.Context, node topology.Node, method, path string, body []byte, answer any) error {
	url := "https://" + node.Address(gatePort(node)) + path
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", node.Name, bytes.TrimSpace(body))
	}
	return json.Unmarshal(body, answer)
}
