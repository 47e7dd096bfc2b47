package faults

import (
	"crypto/tls"
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

func (r *rig) identity(dir string) *topology.Identity {
	identity, err := topology.LoadIdentity(dir)
	r.must(err)
	return identity
}

// get tells whether a server answers at all, with any status.
func get(config *tls.Config, node topology.Node, port topology.Port) error {
	// gRPC needs HTTP/2. etcd's peer port offers it too, and then speaks HTTP/1.1.
	transport := &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: port == topology.EtcdClients}
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Get("https://" + node.Address(port) + "/version")
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestOnlyTheClustersOwnCertificatesAndPasswordGetIn(t *testing.T) {
	r := newRig(t, topology.Postgres)
	primary, _, _ := r.awaitHealth()
	elsewhere := r.TempDir()
	r.must(topology.Issue(elsewhere, r.Identity.Cluster))
	member := r.identity(filepath.Join(r.Root, "config/etcd-1"))
	relay := r.identity(filepath.Join(r.Root, "config/relay-1"))
	anonymous, impostor := r.TLS(), r.TLS()
	anonymous.Certificates = nil
	impostor.Certificates = r.identity(filepath.Join(elsewhere, "etcd-1")).TLS().Certificates

	for _, port := range []topology.Port{
		topology.EtcdClients, topology.EtcdHTTP, topology.EtcdPeers, topology.EtcdGate, topology.PatroniAPI, topology.PostgresGate,
	} {
		r.must(get(member.TLS(), primary, port))
		if get(anonymous, primary, port) == nil || get(impostor, primary, port) == nil {
			r.Errorf("a stranger got in at port offset %d", port)
		}
	}
	if get(relay.TLS(), primary, topology.EtcdPeers) == nil {
		r.Error("a relay got in as an etcd peer")
	}
	if gate.NewClient(relay).Give(r.Context(), primary, gate.Alone) == nil {
		r.Error("a relay gave an operator's order")
	}

	url, err := r.PostgresURL()
	password, passwordErr := r.Password()
	r.must(errors.Join(err, passwordErr))
	for name, attempt := range map[string]string{
		"a wrong password": strings.Replace(url, password, "wrong", 1),
		"plain text":       strings.Replace(url, "sslmode=require", "sslmode=disable", 1),
		"a relay as the superuser": strings.Replace(url, "//circlestore:", "//postgres:", 1) +
			"&sslcert=" + relay.CertFile() + "&sslkey=" + relay.KeyFile(),
	} {
		if _, err := pgx.Connect(r.Context(), attempt); err == nil {
			r.Errorf("PostgreSQL accepted %s", name)
		}
	}
}
