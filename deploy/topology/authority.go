package topology

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
)

const (
	authorityFolder = "authority"
	authorityYears  = 30
	identityYears   = 5
	// Certificates are backdated so that a machine whose clock is behind accepts them.
	backdating = 30 * 24 * time.Hour
)

// Issue writes an identity folder under dir for each node and for the operator. The authority and the
// secrets in dir/authority are made once and then kept, so issuing again renews the certificates.
func Issue(dir string, cluster Cluster) error {
	home := filepath.Join(dir, authorityFolder)
	if _, err := os.Stat(filepath.Join(home, caFile)); errors.Is(err, fs.ErrNotExist) {
		if err := createAuthority(home); err != nil {
			return err
		}
	}
	for _, node := range append(cluster.AllNodes(), Node{Name: Operator}) {
		if err := issueIdentity(home, filepath.Join(dir, node.Name), cluster, node); err != nil {
			return err
		}
	}
	return nil
}

func createAuthority(home string) error {
	template := certificateFor("Circlestore cluster authority", authorityYears)
	template.IsCA, template.KeyUsage = true, x509.KeyUsageCertSign
	cert, key, err := sign(template, nil)
	if err != nil {
		return err
	}
	secrets := map[string][]byte{keyFile: key, passwordFile: []byte(rand.Text()), tokenFile: []byte(rand.Text())}
	if err := writeFiles(home, secrets); err != nil {
		return err
	}
	return writeFiles(home, map[string][]byte{caFile: cert})
}

func issueIdentity(home, dir string, cluster Cluster, node Node) error {
	authority, err := tls.LoadX509KeyPair(filepath.Join(home, caFile), filepath.Join(home, keyFile))
	if err != nil {
		return err
	}
	files := map[string][]byte{}
	if files[certFile], files[keyFile], err = sign(nodeCertificate(node), &authority); err != nil {
		return err
	}
	if files[clusterFile], err = json.MarshalIndent(cluster, "", "  "); err != nil {
		return err
	}
	for _, name := range copiedFiles(node.Kind) {
		if files[name], err = os.ReadFile(filepath.Join(home, name)); err != nil {
			return err
		}
	}
	return writeFiles(dir, files)
}

func copiedFiles(kind Kind) []string {
	switch kind {
	case Etcd:
		return []string{caFile}
	case Postgres:
		return []string{caFile, passwordFile}
	default:
		return []string{caFile, passwordFile, tokenFile}
	}
}

func nodeCertificate(node Node) *x509.Certificate {
	template := certificateFor(node.Name, identityYears)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	// Patroni reaches its own server by this name.
	template.DNSNames = []string{"localhost"}
	if ip := net.ParseIP(node.Host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else if node.Host != "" {
		template.DNSNames = append(template.DNSNames, node.Host)
	}
	return template
}

func certificateFor(name string, years int) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             time.Now().Add(-backdating),
		NotAfter:              time.Now().AddDate(years, 0, 0),
		BasicConstraintsValid: true,
	}
}

// sign makes a key and certifies it, both as PEM. Without an authority the certificate signs itself.
func sign(template *x509.Certificate, authority *tls.Certificate) (cert, key []byte, err error) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: private}
	}
	cert, err = x509.CreateCertificate(rand.Reader, template, authority.Leaf, private.Public(), authority.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	key, err = x509.MarshalPKCS8PrivateKey(private)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), err
}

func writeFiles(dir string, files map[string][]byte) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for name, content := range files {
		if err := renameio.WriteFile(filepath.Join(dir, name), content, 0o600); err != nil {
			return err
		}
	}
	return nil
}
