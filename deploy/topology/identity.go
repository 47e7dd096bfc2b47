package topology

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
)

// Operator names the identity that may found a cluster and override a gate.
const Operator = "operator"

// Database names the archive's database, and the role that owns it.
const Database = "circlestore"

const (
	clusterFile  = "cluster.json"
	caFile       = "ca.pem"
	certFile     = "cert.pem"
	keyFile      = "key.pem"
	passwordFile = "postgres-password"
	tokenFile    = "create-token"
)

// Identity is a folder with all that one node, or the operator, needs to take part in a cluster.
type Identity struct {
	Dir  string
	Name string
	Cluster
	certificate atomic.Pointer[tls.Certificate]
	authority   *x509.CertPool
}

// LoadIdentity reads a folder that Issue wrote. The name comes from the certificate.
func LoadIdentity(dir string) (*Identity, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	id := &Identity{Dir: dir, authority: x509.NewCertPool()}
	description, err := os.ReadFile(filepath.Join(dir, clusterFile))
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(description, &id.Cluster); err != nil {
		return nil, fmt.Errorf("%s: %w", clusterFile, err)
	}
	if err := id.readCertificate(); err != nil {
		return nil, err
	}
	id.Name = id.certificate.Load().Leaf.Subject.CommonName
	authority, err := os.ReadFile(id.CAFile())
	if err != nil {
		return nil, err
	}
	if !id.authority.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("%s holds no certificate", id.CAFile())
	}
	return id, nil
}

// CAFile is the certificate of the cluster's authority.
func (id *Identity) CAFile() string { return filepath.Join(id.Dir, caFile) }

// CertFile is this identity's certificate, good for serving and for dialling.
func (id *Identity) CertFile() string { return filepath.Join(id.Dir, certFile) }

// KeyFile is the certificate's private key.
func (id *Identity) KeyFile() string { return filepath.Join(id.Dir, keyFile) }

// TokenFile holds the secret that lets a device create a store.
func (id *Identity) TokenFile() string { return filepath.Join(id.Dir, tokenFile) }

func (id *Identity) readCertificate() error {
	certificate, err := tls.LoadX509KeyPair(id.CertFile(), id.KeyFile())
	if err == nil {
		id.certificate.Store(&certificate)
	}
	return err
}

// Certificate is the one that the folder holds now. While a renewal has replaced only one of its two files, it is the last good one.
func (id *Identity) Certificate() *tls.Certificate {
	_ = id.readCertificate()
	return id.certificate.Load()
}

// TLS is mutual TLS under the cluster's authority, for either end of a connection.
func (id *Identity) TLS() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{*id.Certificate()},
		RootCAs:      id.authority,
		ClientCAs:    id.authority,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}
}

// RenewingTLS is like TLS, but reads the certificate again for each connection.
func (id *Identity) RenewingTLS() *tls.Config {
	config := id.TLS()
	config.Certificates = nil
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return id.Certificate(), nil }
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return id.Certificate(), nil }
	return config
}

// Password is that of the role that owns the archive.
func (id *Identity) Password() (string, error) {
	password, err := os.ReadFile(filepath.Join(id.Dir, passwordFile))
	return string(password), err
}

// PostgresURL reaches whichever PostgreSQL node is the primary.
func (id *Identity) PostgresURL() (string, error) {
	password, err := id.Password()
	hosts := strings.Join(id.Addresses("", Postgres, PostgresClients), ",")
	return fmt.Sprintf("postgresql://%s@%s/%s?sslmode=require&target_session_attrs=read-write&connect_timeout=2",
		url.UserPassword(Database, password), hosts, Database), err
}
