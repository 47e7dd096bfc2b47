package postgres

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	clientv3 "go.etcd.io/etcd/client/v3"

	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

// A promotion is confirmed once the new primary has committed a write of its own, and has said so in etcd. Until then
// its clients can only read. So if any write has been acknowledged without a node whose promotion came to nothing, etcd
// tells that node so, whatever the other two disks have forgotten.

const readOnly = "default_transaction_read_only"

// confirmedKey names the node whose promotion was the last to be confirmed.
var confirmedKey = path.Join(namespace, scope, "confirmed-primary")

// promotedKey is written before each of this node's promotions. Only its revision matters.
func (n *Node) promotedKey() string { return path.Join(namespace, scope, "promoted", n.self.Name) }

// notePromotion must come before a promotion.
func (n *Node) notePromotion(ctx context.Context, at gate.Position) error {
	if err := n.disk.NotePromotion(at); err != nil {
		return err
	}
	return n.alterSystem(ctx, "SET "+readOnly+" = on")
}

// confirmPromotions confirms each promotion of this node, and then lets its clients write.
func (n *Node) confirmPromotions(ctx context.Context) {
	for gate.Sleep(ctx, catchUpInterval/2) == nil {
		// The setting outlasts the note if an operator says that the node is alone.
		altered, _ := os.ReadFile(filepath.Join(n.disk.EngineDir(), "postgresql.auto.conf"))
		if !n.disk.HasPromotionNote() && !bytes.Contains(altered, []byte(readOnly)) {
			continue
		}
		if seen, _ := n.observePatiently(ctx); seen.primary && n.exemptSuperuser(ctx) == nil && n.Vouch(ctx, gate.Report{}) == nil {
			if err := n.confirm(ctx); err != nil {
				slog.Warn("could not confirm the promotion", "error", err)
			}
		}
	}
}

// confirm follows a commit. Another node then has the new timeline, so the gate may trust its number.
func (n *Node) confirm(ctx context.Context) error {
	if err := n.changeAsLeader(ctx, clientv3.OpPut(confirmedKey, n.self.Name)); err != nil {
		return err
	}
	if err := n.alterSystem(ctx, "RESET "+readOnly); err != nil {
		return err
	}
	return n.disk.ForgetPromotion()
}

// alterSystem changes a setting, and waits until the server has told its sessions.
func (n *Node) alterSystem(ctx context.Context, change string) error {
	return n.inSession(ctx, func(ctx context.Context, conn *pgconn.PgConn) error {
		err := executeAll(ctx, conn, "ALTER SYSTEM "+change, "SELECT pg_reload_conf()")
		for ; err == nil; err = gate.Sleep(ctx, 5*time.Millisecond) {
			const hasReloaded = "SELECT pg_conf_load_time() > backend_start FROM pg_stat_activity WHERE pid = pg_backend_pid()"
			if row, err := queryRow(ctx, conn, hasReloaded); err != nil || row[0] == "t" {
				return err
			}
		}
		return err
	})
}

// exemptSuperuser lets Patroni rewind the standby that the first commit needs. It refuses a source that is read-only.
func (n *Node) exemptSuperuser(ctx context.Context) error {
	return n.inSession(ctx, func(ctx context.Context, conn *pgconn.PgConn) error {
		if row, err := queryRow(ctx, conn, "SHOW "+readOnly); err != nil || row[0] == "off" {
			return err
		}
		const writable = "SET " + readOnly + " = off"
		return executeAll(ctx, conn, writable, "SET synchronous_commit = local", "ALTER ROLE CURRENT_USER "+writable)
	})
}

func (n *Node) inSession(ctx context.Context, work func(context.Context, *pgconn.PgConn) error) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	conn, err := n.connect(ctx, topology.PostgresClients)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return work(ctx, conn)
}

// executeAll runs each statement in a transaction of its own.
func executeAll(ctx context.Context, conn *pgconn.PgConn, statements ...string) error {
	for _, statement := range statements {
		if _, err := conn.Exec(ctx, statement).ReadAll(); err != nil {
			return err
		}
	}
	return nil
}

// checkNotReplaced fails if another promotion has been confirmed since this node's unconfirmed one. The gate tells that
// from the other two's positions, but not if one of them has come back with an old or empty disk.
func (n *Node) checkNotReplaced(ctx context.Context, position gate.Position) error {
	if n.disk.PromotedAt(position).IsBlank() {
		return nil
	}
	reads := []clientv3.Op{clientv3.OpGet(confirmedKey), clientv3.OpGet(n.promotedKey())}
	response, err := n.insist(ctx, clientv3.OpTxn(nil, reads, nil))
	if err != nil {
		return err
	}
	found := response.Txn().Responses
	confirmed, own := found[0].GetResponseRange().Kvs, found[1].GetResponseRange().Kvs
	if len(confirmed) > 0 && string(confirmed[0].Value) != n.self.Name &&
		(len(own) == 0 || own[0].ModRevision < confirmed[0].ModRevision) {
		return gate.ErrSuperseded
	}
	return nil
}
