package postgres

import (
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"circlestore/deploy/process"
	"circlestore/deploy/topology"
)

// removeStaleLock clears postmaster.pid, whose process id may be anyone's by now. If it is a server
// that escaped its warden, that server is shut down first.
func (n *Node) removeStaleLock() error {
	file := filepath.Join(n.disk.EngineDir(), "postmaster.pid")
	content, _ := os.ReadFile(file)
	var pid int
	_, _ = fmt.Sscan(string(content), &pid)
	workingDir, _ := os.Stat(fmt.Sprintf("/proc/%d/cwd", pid))
	dir, _ := os.Stat(n.disk.EngineDir())
	if server, alive := process.Find(pid); alive && os.SameFile(workingDir, dir) {
		server.Signal(syscall.SIGQUIT)
		if !server.Await(time.Minute) {
			return fmt.Errorf("PostgreSQL still runs in this folder, as process %d", pid)
		}
	}
	return os.RemoveAll(file)
}

// giveUpLead frees Patroni's leader key if this node died holding it. That only spares the others the
// wait for it to expire, so a failure does not matter.
func (n *Node) giveUpLead(ctx context.Context) {
	client, err := clientv3.New(clientv3.Config{
		Endpoints: n.identity.Addresses("https://", topology.Etcd, topology.EtcdClients),
		TLS:       n.identity.TLS(), Logger: zap.NewNop(),
	})
	if err != nil {
		return
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	key := path.Join(namespace, scope, "leader")
	_, _ = client.Txn(ctx).If(clientv3.Compare(clientv3.Value(key), "=", n.self.Name)).Then(clientv3.OpDelete(key)).Commit()
}
