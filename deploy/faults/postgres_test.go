package faults

import (
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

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

func TestABitFlippedUnderARunningPostgresNodeIsNeverServedAndGetsItRebuilt(t *testing.T) {
	r := newRig(t, topology.Postgres)
	key := r.write(64)
	r.awaitWrites()
	primary, standby, _ := r.awaitHealth()
	r.must(r.administer(primary, "CHECKPOINT"))
	r.awaitWrites()
	// The restart empties the server's cache, so that the next read of the page is from the file.
	r.must(r.Stop(standby))
	r.must(r.Start(standby))
	r.awaitHealth()
	if r.flipBit(filepath.Join(r.DataDir(standby), "engine/base"), key) == 0 {
		r.Fatal("the value is not in the files")
	}
	if r.administer(standby, "SELECT * FROM drill") == nil {
		r.Fatal("the damaged page was served")
	}
	r.awaitRebuilt(standby)
	r.assertNothingLost()
}
