package faults

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"circlestore/deploy/topology"
)

// shownAt is the certificate with which a port answers, if it does.
func (r *rig) shownAt(node topology.Node, port topology.Port) (shown *x509.Certificate) {
	config := r.TLS()
	config.ServerName = "localhost"
	config.VerifyConnection = func(state tls.ConnectionState) error {
		shown = state.PeerCertificates[0]
		return errors.New("only the certificate was wanted")
	}
	if port != topology.PostgresClients {
		_, _ = tls.Dial("tcp", node.Address(port), config)
		return shown
	}
	postgres, err := pgconn.ParseConfig("postgresql://nobody@" + node.Address(port) + "?sslmode=require")
	r.must(err)
	postgres.TLSConfig = config
	_, _ = pgconn.ConnectConfig(r.Context(), postgres)
	return shown
}

func TestRenewedCertificatesAreShownWithoutARestart(t *testing.T) {
	r := newRig(t, topology.Postgres)
	r.awaitHealth()
	r.must(topology.Issue(filepath.Join(r.Root, "config"), r.Identity.Cluster))
	for kind, ports := range map[topology.Kind][]topology.Port{
		topology.Etcd:     {topology.EtcdClients, topology.EtcdHTTP, topology.EtcdPeers, topology.EtcdGate},
		topology.Postgres: {topology.PostgresClients, topology.PatroniAPI, topology.PostgresGate},
	} {
		for _, node := range r.Identity.Nodes(kind) {
			renewed := r.identity(filepath.Join(r.Root, "config", node.Name)).Certificate().Leaf
			for _, port := range ports {
				r.await(node.Address(port)+" shows its new certificate", func() error {
					return unless(renewed.Equal(r.shownAt(node, port)))
				})
			}
		}
	}
	r.awaitHealth()
	r.awaitWrites()
	r.assertNothingLost()
}
