package faults

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"circlestore/deploy/drill"
	"circlestore/deploy/gate"
	"circlestore/deploy/process"
	"circlestore/deploy/topology"
)

// administer runs statements on one node as the superuser.
func (r *rig) administer(node topology.Node, statements ...string) error {
	conn, err := pgx.Connect(r.Context(), fmt.Sprintf(
		"postgresql://postgres@%s/%s?sslmode=verify-full&sslrootcert=%s&sslcert=%s&sslkey=%s",
		node.Address(topology.PostgresClients), topology.Database, r.CAFile(), r.CertFile(), r.KeyFile()))
	if err != nil {
		return err
	}
	defer conn.Close(r.Context())
	for _, statement := range statements {
		if _, err := conn.Exec(r.Context(), statement); err != nil {
			return err
		}
	}
	return nil
}

func TestALaggingStandbyLeftAloneIsNotPromoted(t *testing.T) {
	r := newRig(t, topology.Postgres)
	primary, current, lagging := r.awaitHealth()
	r.lag(lagging)
	r.must(r.Kill(primary, current))
	r.Signal(syscall.SIGCONT, lagging)
	r.await("Patroni to choose the lagging standby", func() error {
		return unless(r.logHas(lagging, "promoted self to leader"))
	})
	for range 20 {
		if time.Sleep(100 * time.Millisecond); r.reports(lagging)[0].Leads() {
			r.Fatal("it was promoted")
		}
	}
	r.must(r.Start(primary, current))
	r.awaitHealth()
	r.assertNothingLost()
}

func TestAPrimaryWhoseOnlyStandbyHangsVouchesForNobody(t *testing.T) {
	r := newRig(t, topology.Postgres)
	_, returning, hanging := r.awaitHealth()
	r.must(r.Kill(returning))
	r.Signal(syscall.SIGSTOP, hanging)
	r.Process(hanging).Signal(syscall.SIGCONT) // Its gate says that it runs.
	r.must(r.Start(returning))
	r.assertHeld(returning)
	r.Signal(syscall.SIGCONT, hanging)
	r.awaitHealth()
	r.assertNothingLost()
}

func TestAPrimaryWhosePatroniHangsAcknowledgesNothingWrong(t *testing.T) {
	r := newRig(t, topology.Postgres)
	primary, first, second := r.awaitHealth()
	below := process.Descendants(r.Process(primary).PID)
	patroni := below[slices.IndexFunc(below, func(d process.Descendant) bool { return d.Program == "python3" })]
	patroni.Signal(syscall.SIGSTOP)
	r.await("a second primary", func() error { return unless(slices.ContainsFunc(r.reports(first, second), gate.Report.Leads)) })
	patroni.Signal(syscall.SIGCONT)
	r.awaitHealth()
	r.assertNothingLost()
}

func TestAStandbyWhoseWALIsGoneIsCopiedAnew(t *testing.T) {
	r := newRig(t, topology.Postgres)
	primary, standby, other := r.awaitHealth()
	r.must(r.Kill(standby))
	r.must(r.administer(primary, "ALTER SYSTEM SET wal_keep_size = '32MB'", "SELECT pg_reload_conf()"))
	for range 5 {
		r.awaitWrites()
		r.must(r.administer(primary, "SELECT pg_switch_wal()", "CHECKPOINT"))
	}
	r.must(r.Start(standby))
	r.awaitRebuilt(standby)
	r.must(r.Kill(other))
	r.assertNothingLost()
}

// plantColdPage puts a value on a page that a standby's next read must take from its file, and returns its key.
//
// A sound copy in the server's cache would rightly be served instead. The cache is emptied by a restart, and filled
// again by the WAL that is replayed from the last restartpoint on. So the page has a table of its own, which no
// writer fills up and no vacuum visits, and the standby makes a restartpoint after the last change to it.
func (r *rig) plantColdPage(primary, standby topology.Node) (key string) {
	key = "cold"
	r.must(r.administer(primary,
		"CREATE TABLE cold (value bytea) WITH (autovacuum_enabled = false)",
		fmt.Sprintf(`INSERT INTO cold VALUES ('\x%x')`, drill.Value(key, 64)),
		"VACUUM FREEZE cold", "CHECKPOINT", "CREATE TABLE past_the_checkpoint ()"))
	r.await("the standby to replay the checkpoint", func() error {
		return r.administer(standby, "TABLE past_the_checkpoint")
	})
	r.must(r.administer(standby, "CHECKPOINT"))
	r.must(r.Stop(standby))
	r.must(r.Start(standby))
	r.awaitHealth()
	return key
}

func TestABitFlippedUnderARunningPostgresNodeIsNeverServedAndGetsItRebuilt(t *testing.T) {
	const dataCorrupted = "XX001"
	r := newRig(t, topology.Postgres)
	primary, standby, _ := r.awaitHealth()
	key := r.plantColdPage(primary, standby)
	if r.flipBit(filepath.Join(r.DataDir(standby), "engine/base"), key) == 0 {
		r.Fatal("the value is not in the files")
	}
	err := r.administer(standby, "TABLE cold")
	if refusal, refused := errors.AsType[*pgconn.PgError](err); !refused || refusal.Code != dataCorrupted {
		r.Fatalf("the damaged page was not refused as such: %v", err)
	}
	r.awaitRebuilt(standby)
	r.must(r.administer(standby, "TABLE cold"))
	r.assertNothingLost()
}
