package trial

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"circlestore/deploy/drill"
	"circlestore/deploy/gate"
	"circlestore/deploy/relay"
	"circlestore/deploy/topology"
)

const batchKeys = "/circlestore/batch/"

// AwaitHealth waits until all nine nodes serve, and so any one of them may be lost again.
func (t *Trial) AwaitHealth(ctx context.Context) error {
	return await(ctx, func() error {
		err := t.enginesServe(ctx)
		for _, node := range t.operator.Nodes(topology.Relay) {
			err = errors.Join(err, t.expectGauge(ctx, node, "settled_relays", 3))
		}
		return err
	})
}

func (t *Trial) enginesServe(ctx context.Context) error {
	return errors.Join(
		gate.AllServe(t.gates.Reports(ctx, t.operator.Nodes(topology.Etcd))),
		gate.AllServe(t.gates.Reports(ctx, t.operator.Nodes(topology.Postgres))))
}

func (t *Trial) awaitEmptyTail(ctx context.Context) error {
	etcd, err := drill.Etcd(t.operator, t.operator.Nodes(topology.Etcd)...)
	if err != nil {
		return err
	}
	defer etcd.Close()
	return await(ctx, func() error {
		batches, err := etcd.Read(ctx, batchKeys)
		if len(batches) > 0 {
			return fmt.Errorf("etcd still holds %d batches", len(batches))
		}
		return err
	})
}

// expectGauge fails unless one of a relay's metrics about its cluster has this value.
func (t *Trial) expectGauge(ctx context.Context, node topology.Node, name string, expected int) error {
	metrics, err := t.metrics(ctx, node)
	if err == nil && !strings.Contains(metrics, "\ncirclestore_cluster_"+name+" "+strconv.Itoa(expected)+"\n") {
		return fmt.Errorf("%s's %s is not %d", node.Name, name, expected)
	}
	return err
}

func (t *Trial) metrics(ctx context.Context, node topology.Node) (string, error) {
	url := strings.Replace(relay.URL(node), "ws", "http", 1) + "/metrics"
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return "", err
	}
	transport := &http.Transport{TLSClientConfig: t.operator.TLS(), DisableKeepAlives: true}
	response, err := (&http.Client{Transport: transport, Timeout: 2 * time.Second}).Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}
