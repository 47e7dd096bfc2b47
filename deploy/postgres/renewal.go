package postgres

import (
	"context"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

// followRenewals has Patroni and PostgreSQL read the certificate again whenever it is no longer the one that was loaded.
func (n *Node) followRenewals(ctx context.Context, loaded *x509.Certificate) {
	for gate.Sleep(ctx, watchInterval) == nil {
		current := n.identity.Certificate().Leaf
		if current.Equal(loaded) {
			continue
		}
		if err := n.reloadPatroni(ctx); err != nil {
			slog.Warn("could not load the renewed certificate", "error", err)
			continue
		}
		loaded = current
	}
}

func (n *Node) reloadPatroni(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+n.self.Address(topology.PatroniAPI)+"/reload", nil)
	if err != nil {
		return err
	}
	transport := &http.Transport{TLSClientConfig: n.identity.TLS(), DisableKeepAlives: true}
	response, err := (&http.Client{Transport: transport, Timeout: 5 * time.Second}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusAccepted {
		return fmt.Errorf("Patroni answered %s", response.Status)
	}
	return nil
}
