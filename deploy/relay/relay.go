// Package relay starts the relay, which is a program of its own, as a node of a cluster.
package relay

import (
	"cmp"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"circlestore/deploy/process"
	"circlestore/deploy/topology"
)

// Exec replaces this process with the relay: $CIRCLESTORE, or the circlestore beside this program.
// Any flags take the place of those that say how devices reach it.
func Exec(identity *topology.Identity, self topology.Node, data string, flags []string) error {
	archive, err := identity.PostgresURL()
	if err != nil {
		return err
	}
	if len(flags) == 0 {
		flags = DeviceFlags(identity, self)
	}
	program := cmp.Or(os.Getenv("CIRCLESTORE"), filepath.Join(process.Prefix(), "bin", "circlestore"))
	// The URL holds a password, and any user of the machine can read a command line.
	return syscall.Exec(program, append([]string{program, "relay",
		"--data", data,
		"--listen", self.ListenAddress(topology.RelayDevices),
		"--etcd", strings.Join(identity.Addresses("https://", topology.Etcd, topology.EtcdClients), ","),
		"--peer-listen", self.ListenAddress(topology.RelayPeers),
		"--peer-advertise", self.Address(topology.RelayPeers),
		"--cluster-ca", identity.CAFile(),
		"--cluster-cert", identity.CertFile(),
		"--cluster-key", identity.KeyFile(),
	}, flags...), append(os.Environ(), "CIRCLESTORE_POSTGRES="+archive))
}

// DeviceFlags say how devices reach a relay, unless its operator does.
func DeviceFlags(identity *topology.Identity, self topology.Node) []string {
	if self.IsLoopback() {
		return []string{"--allow-create", "anyone"}
	}
	return []string{
		"--tls-cert", identity.CertFile(), "--tls-key", identity.KeyFile(), "--create-token-file", identity.TokenFile(),
	}
}

// URL is where devices reach a relay that was started without flags.
func URL(node topology.Node) string {
	if node.IsLoopback() {
		return "ws://" + node.Address(topology.RelayDevices)
	}
	return "wss://" + node.Address(topology.RelayDevices)
}

// IsReady asks a relay on loopback whether it takes devices.
func IsReady(ctx context.Context, node topology.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.Address(topology.RelayDevices)+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}
