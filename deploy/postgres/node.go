// Package postgres runs one node of the replicated PostgreSQL that holds the log's history.
//
// Patroni chooses the primary and repoints the standbys. Three things are added to it: every commit
// waits for one standby, always; a node passes the gate before Patroni starts; and no standby is
// promoted until a second node has confirmed that it holds nothing more (see AwaitWitness).
package postgres

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

// Node is PostgreSQL under Patroni, as child processes. It is a gate.Engine.
type Node struct {
	identity *topology.Identity
	self     topology.Node
	disk     *gate.Disk
	gates    *gate.Client
}

// New prepares a node.
func New(identity *topology.Identity, self topology.Node, disk *gate.Disk) *Node {
	return &Node{identity: identity, self: self, disk: disk, gates: gate.NewClient(identity)}
}

// Run runs Patroni for as long as the node is healthy or getting there.
func (n *Node) Run(ctx context.Context, founding bool, caughtUp func()) error {
	config, err := n.writePatroniConfig()
	if err != nil {
		return err
	}
	etcd := n.identity.Addresses("https://", topology.Etcd, topology.EtcdHTTP)
	if err := awaitEtcdVersion(ctx, &http.Transport{TLSClientConfig: n.identity.TLS()}, etcd); err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	// -S hides the system's Python packages, which Patroni would use where it finds them.
	patroni, err := n.command(ctx, "python3", "-S", "-m", "patroni", config)
	if err != nil {
		return err
	}
	go func() { stop(n.watch(ctx, founding)) }()
	go n.awaitCatchingUp(ctx, caughtUp)
	go n.scrub(ctx)
	go n.hastenFailover(ctx)
	go n.confirmPromotions(ctx)
	go n.mendHistory(ctx)
	go n.stepDownIfDeposed(ctx)
	go n.forgetLostTimelines(ctx)
	go n.followRenewals(ctx, n.identity.Certificate().Leaf)
	stop(errors.Join(errors.New("Patroni stopped"), patroni.Run()))
	return context.Cause(ctx)
}

// Copy clones the primary. The copy gets its name only when it is whole.
func (n *Node) Copy(ctx context.Context) (bool, error) {
	primary, found := n.findPrimary(ctx)
	if !found {
		return true, gate.Sleep(ctx, time.Second)
	}
	source, err := n.identity.Node(primary.Name)
	if err != nil {
		return false, err
	}
	partial := filepath.Join(n.disk.Dir, "partial-copy")
	if err := errors.Join(os.RemoveAll(partial), os.RemoveAll(n.disk.EngineDir())); err != nil {
		return false, err
	}
	err = n.execute(ctx, "pg_basebackup", "--dbname", n.connectionString(source, topology.PostgresClients),
		"--pgdata", partial, "--checkpoint=fast", "--no-manifest")
	if err != nil {
		return false, err
	}
	if err := os.Rename(partial, n.disk.EngineDir()); err != nil {
		return false, err
	}
	return true, n.disk.Lock.Sync()
}

// Vouch commits a write, which only the third node can acknowledge while the newcomer is stopped.
func (n *Node) Vouch(ctx context.Context, _ gate.Report) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	return n.commit(ctx)
}

func (n *Node) commit(ctx context.Context) error {
	config, err := pgconn.ParseConfig(n.connectionString(n.self, topology.PostgresClients))
	if err != nil {
		return err
	}
	// A commit whose wait for a standby is cancelled succeeds, with only a warning to say so.
	var warning error
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { warning = errors.New(notice.Message) }
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	// A backend that waits for a standby does not notice that its client has left.
	_, err = conn.Exec(ctx, `
		SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE application_name = 'gate' AND wait_event = 'SyncRep';
		SELECT pg_logical_emit_message(true, 'gate', '')`).ReadAll()
	return errors.Join(err, warning)
}

func (n *Node) findPrimary(ctx context.Context) (primary gate.Report, found bool) {
	for _, report := range n.gates.Reports(ctx, n.identity.Peers(n.self)) {
		if report.Leads() && report.Position.Compare(primary.Position) > 0 {
			primary, found = report, true
		}
	}
	return primary, found
}

// CreateDatabase makes the archive's database and its owner. Patroni calls it once, on a new cluster.
func CreateDatabase(ctx context.Context, identity *topology.Identity, self topology.Node) error {
	password, err := identity.Password()
	if err != nil {
		return err
	}
	conn, err := (&Node{identity: identity, self: self}).connect(ctx, topology.PostgresClients)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if password, err = conn.EscapeString(password); err != nil {
		return err
	}
	return executeAll(ctx, conn,
		"SET synchronous_commit = local", // There is no standby yet.
		"SET log_min_error_statement = panic",
		fmt.Sprintf("CREATE ROLE %s LOGIN PASSWORD '%s'", topology.Database, password),
		fmt.Sprintf("CREATE DATABASE %[1]s OWNER %[1]s", topology.Database),
	)
}
