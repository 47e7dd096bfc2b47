package postgres

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

// observation is a server's own account of its replication.
type observation struct {
	position gate.Position
	primary  bool
	// settled standbys have replayed all the WAL on their disk. Until then, position may be too low.
	settled bool
	// source is the connection string that a standby replicates from, and sender the host:port that it
	// is connected to, if any. They differ for a moment after a change.
	source, sender   string
	checksumFailures bool
}

const observeQuery = `
	SELECT NOT pg_is_in_recovery(),
	       EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'startup'
	               AND wait_event IN ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval')),
	       current_setting('primary_conninfo'),
	       (SELECT coalesce(sender_host || ':' || sender_port, 'connecting') FROM pg_stat_wal_receiver),
	       EXISTS (SELECT FROM pg_stat_database WHERE checksum_last_failure > pg_postmaster_start_time())`

func (n *Node) connectionString(node topology.Node, port topology.Port) string {
	quote := strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace
	return fmt.Sprintf("host=%s port=%s user=%s dbname=postgres application_name=gate connect_timeout=5 "+
		"sslmode=verify-full sslrootcert='%s' sslcert='%s' sslkey='%s'", node.Host, node.PortNumber(port), superuser,
		quote(n.identity.CAFile()), quote(n.identity.CertFile()), quote(n.identity.KeyFile()))
}

// connect opens a session that takes both SQL and replication commands.
func (n *Node) connect(ctx context.Context, port topology.Port) (*pgconn.PgConn, error) {
	return pgconn.Connect(ctx, n.connectionString(n.self, port)+" replication=database")
}

func (n *Node) observe(ctx context.Context, port topology.Port) (observation, error) {
	conn, err := n.connect(ctx, port)
	if err != nil {
		return observation{}, err
	}
	defer conn.Close(ctx)
	row, err := queryRow(ctx, conn, observeQuery)
	if err != nil {
		return observation{}, err
	}
	seen := observation{
		primary: row[0] == "t", settled: row[1] == "t", source: row[2], sender: row[3], checksumFailures: row[4] == "t",
	}
	// Read last, so that it covers whatever arrived from a source that the standby has since left.
	if row, err = queryRow(ctx, conn, "IDENTIFY_SYSTEM"); err != nil {
		return observation{}, err
	}
	seen.position, err = parsePosition(row[1], row[2])
	return seen, err
}

// Observe names a leader only when no other node can still feed this one, which AwaitWitness relies on.
func (n *Node) Observe(ctx context.Context) (now gate.Replication) {
	seen, err := n.observe(ctx, topology.PostgresClients)
	if err != nil {
		return now
	}
	now.Position, now.Replaying = seen.position, !seen.primary && !seen.settled
	now.KnownTerm = latestTimeline(n.disk.EngineDir())
	for _, node := range n.identity.Nodes(topology.Postgres) {
		if seen.primary && node == n.self || !seen.primary && seen.follows(node) {
			now.Leader = node.Name
		}
	}
	return now
}

func (seen observation) follows(node topology.Node) bool {
	port, source := node.PortNumber(topology.PostgresClients), strings.Fields(seen.source)
	return slices.Contains(source, "host="+node.Host) && slices.Contains(source, "port="+port) &&
		(seen.sender == "" || seen.sender == node.Host+":"+port)
}

func queryRow(ctx context.Context, conn *pgconn.PgConn, query string) ([]string, error) {
	results, err := conn.Exec(ctx, query).ReadAll()
	if err != nil {
		return nil, err
	}
	var row []string
	for _, value := range results[0].Rows[0] {
		row = append(row, string(value))
	}
	return row, nil
}

func parsePosition(timeline, offset string) (gate.Position, error) {
	var high, low uint64
	if _, err := fmt.Sscanf(offset, "%X/%X", &high, &low); err != nil {
		return gate.Position{}, err
	}
	term, err := strconv.ParseUint(timeline, 10, 32)
	return gate.Position{Term: term, Index: high<<32 | low}, err
}
