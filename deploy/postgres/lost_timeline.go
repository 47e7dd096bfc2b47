package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

// A standby fetches a timeline's history file before any of its WAL, and never fetches a file twice. If that timeline's
// primary is lost in between, the next one does not descend from it, and may even reuse its number. The standby then
// asks for ever for WAL that the new primary never had, and the two commit nothing. Or it takes that WAL for the
// lost timeline's, acknowledges writes, and cannot start again. So it witnesses no promotion to a number that it knows.

func historyName(timeline uint64) string { return fmt.Sprintf("%08X.history", timeline) }

// forgetLostTimelines deletes such files, and stops the server, which has them in memory. Patroni starts it again.
func (n *Node) forgetLostTimelines(ctx context.Context) {
	for gate.Sleep(ctx, watchInterval) == nil {
		if err := n.forgetLostTimelinesOnce(ctx); err != nil {
			slog.Warn("could not compare this node's timelines with its source's", "error", err)
		}
	}
}

func (n *Node) forgetLostTimelinesOnce(ctx context.Context) error {
	dir := n.disk.EngineDir()
	// A standby that has replayed all its WAL, and has not entered a timeline, has acknowledged no write on it.
	seen, err := n.observePatiently(ctx)
	newest := latestTimeline(dir)
	if err != nil || !seen.settled || newest <= seen.position.Term {
		return nil
	}
	peers := n.identity.Peers(n.self)
	followed := slices.IndexFunc(peers, seen.follows)
	if followed < 0 {
		return nil
	}
	// The source is a primary, or a standby that waits for this node to witness its promotion.
	source := n.gates.Reports(ctx, peers[followed:followed+1])[0]
	if !isExact(source) {
		return nil
	}
	var history string
	if source.Position.Term > seen.position.Term {
		if history, err = n.fetchHistory(ctx, peers[followed], source.Position.Term); err != nil {
			return err
		}
	}
	var lost []string
	for timeline := seen.position.Term + 1; timeline <= newest; timeline++ {
		file := filepath.Join(dir, "pg_wal", historyName(timeline))
		own, err := os.ReadFile(file)
		if err == nil && !descends(history, source.Position.Term, string(own), timeline) {
			lost = append(lost, file)
		}
	}
	if len(lost) == 0 {
		return nil
	}
	// From another source, the standby might be receiving that very timeline by now.
	if now, err := n.observePatiently(ctx); err != nil || now.position != seen.position || !now.follows(peers[followed]) {
		return nil
	}
	slog.Warn("forgetting timelines that were lost before this node had any of their WAL", "files", lost)
	for _, file := range lost {
		err = errors.Join(err, os.Remove(file))
	}
	return errors.Join(err, n.execute(ctx, "pg_ctl", "stop", "--mode=fast", "--no-wait", "--pgdata", dir))
}

// forgetUnreachedTimelines fails if this node, which is about to be promoted, aims for a timeline that forks beyond
// its log. PostgreSQL would name that timeline as the new one's parent, and no standby could follow such a history.
// The node then stands again once Patroni has started it without the file.
func (n *Node) forgetUnreachedTimelines(ctx context.Context, position gate.Position) error {
	dir := n.disk.EngineDir()
	if len(unreachedTimelines(dir, position)) == 0 {
		return nil
	}
	// Stopped first, since that timeline's primary may come back and send WAL, which this node would acknowledge.
	err := n.execute(ctx, "pg_ctl", "stop", "--mode=fast", "--pgdata", dir)
	if err != nil {
		return err
	}
	files := unreachedTimelines(dir, position)
	for _, file := range files {
		err = errors.Join(err, os.Remove(file))
	}
	return errors.Join(err, fmt.Errorf("had to forget timelines that fork beyond this node's log: %v", files))
}

// unreachedTimelines lists the history files that fork beyond a position. It lists none if there is WAL of any later timeline.
func unreachedTimelines(dir string, position gate.Position) (files []string) {
	for timeline := position.Term + 1; timeline <= latestTimeline(dir); timeline++ {
		segment := fmt.Sprintf("%08X", timeline) + strings.Repeat("?", 16)
		wal, err := fs.Glob(os.DirFS(filepath.Join(dir, "pg_wal")), segment)
		if err != nil || len(wal) > 0 {
			return nil
		}
		file := filepath.Join(dir, "pg_wal", historyName(timeline))
		history, _ := os.ReadFile(file)
		for line := range strings.Lines(string(history)) {
			if fields := strings.Fields(line); len(fields) > 2 {
				if fork, err := parsePosition(fields[0], fields[1]); err == nil && fork.Term == position.Term && fork.Index > position.Index {
					files = append(files, file)
				}
			}
		}
	}
	return files
}

// descends tells from their history files whether a timeline is another, or has that among its ancestors.
func descends(history string, timeline uint64, otherHistory string, other uint64) bool {
	rest, hasSameStart := strings.CutPrefix(history, otherHistory)
	if timeline == other {
		return hasSameStart && rest == ""
	}
	return hasSameStart && strings.HasPrefix(strings.TrimSpace(rest), fmt.Sprintf("%d\t", other))
}

func (n *Node) fetchHistory(ctx context.Context, node topology.Node, timeline uint64) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	conn, err := pgconn.Connect(ctx, n.connectionString(node, topology.PostgresClients)+" replication=database")
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	row, err := queryRow(ctx, conn, fmt.Sprint("TIMELINE_HISTORY ", timeline))
	if err != nil {
		return "", err
	}
	return row[1], nil
}
