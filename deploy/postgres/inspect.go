package postgres

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

// A standby that has replayed all its WAL answers at once, unless that WAL ends too early.
const answerPatience = 20 * time.Second

// Inspect replays the disk's WAL as a standby of nobody, to learn where it ends, and then verifies
// every page. The disk is left a standby's, so that the only way to primary is a promotion.
//
// Crash recovery as a primary, which Patroni would run, appends a checkpoint. On an old disk that forks
// the history without a new timeline, and nothing would notice.
func (n *Node) Inspect(ctx context.Context) (gate.Position, error) {
	dir := n.disk.EngineDir()
	if err := errors.Join(n.writeAccessRules(), n.writeLibpqService()); err != nil {
		return gate.Position{}, err
	}
	n.freeLeaderKey(ctx, n.self)
	if n.isEmpty() {
		return gate.Position{}, nil
	}
	err := errors.Join(os.Chmod(dir, 0o700), n.removeStaleLock(), os.WriteFile(filepath.Join(dir, "standby.signal"), nil, 0o600))
	if err != nil {
		return gate.Position{}, err
	}
	position, err := n.replay(ctx)
	if err == nil {
		err = n.execute(ctx, "pg_checksums", "--check", "--pgdata", dir)
	}
	switch {
	case ctx.Err() != nil:
		return gate.Position{}, context.Cause(ctx)
	case err != nil:
		return gate.Position{}, fmt.Errorf("%w: %w", gate.ErrDamaged, err)
	}
	return position, n.checkNotReplaced(ctx, position)
}

func (n *Node) isEmpty() bool {
	files, _ := os.ReadDir(n.disk.EngineDir())
	return len(files) == 0
}

func (n *Node) replay(ctx context.Context) (gate.Position, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	server, err := n.command(ctx, "postgres", n.inspectionArguments()...)
	if err != nil {
		return gate.Position{}, err
	}
	server.Stderr = nil
	log, err := server.StderrPipe()
	if err != nil {
		return gate.Position{}, err
	}
	if err := server.Start(); err != nil {
		return gate.Position{}, err
	}
	var position gate.Position
	if err = awaitEndOfWAL(log); err == nil {
		go io.Copy(io.Discard, log)
		position, err = n.awaitPosition(ctx)
	}
	if err == nil {
		err = n.execute(ctx, "pg_ctl", "stop", "--mode=fast", "--timeout=86400", "--pgdata", n.disk.EngineDir())
	}
	stop()
	_ = server.Wait()
	return position, err
}

func (n *Node) inspectionArguments() []string {
	arguments := []string{"-D", n.disk.EngineDir(), "--config_file=/dev/null", "--primary_conninfo=",
		"-h", n.self.ListenHost(), "-p", n.self.PortNumber(topology.PostgresInspection)}
	for _, group := range []settings{sizes, n.serverSettings()} {
		for name, value := range group {
			arguments = append(arguments, fmt.Sprintf("--%s=%v", name, value))
		}
	}
	return arguments
}

// awaitEndOfWAL reads the server's log, since a server that is short of WAL accepts no connection to ask on.
func awaitEndOfWAL(log io.Reader) error {
	for lines := bufio.NewScanner(log); lines.Scan(); {
		fmt.Fprintln(os.Stderr, lines.Text())
		if strings.Contains(lines.Text(), "waiting for WAL to become available") {
			return nil
		}
	}
	return errors.New("PostgreSQL could not replay its WAL")
}

func (n *Node) awaitPosition(ctx context.Context) (gate.Position, error) {
	ctx, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	for {
		seen, err := n.observe(ctx, topology.PostgresInspection)
		if err == nil {
			return seen.position, nil
		}
		if gate.Sleep(ctx, 50*time.Millisecond) != nil {
			return gate.Position{}, fmt.Errorf("the WAL ends before the pages do: %w", err)
		}
	}
}
