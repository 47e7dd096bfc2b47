package gate

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"circlestore/deploy/process"
)

const (
	// Below this, an engine fails in ways that look like damage.
	leastFreeBytes = 256 << 20
	// After this many starts in a row that never caught up, the disk is presumed to be the reason.
	mostFailedStarts = 2
)

// Disk is a node's data folder: the engine's files, and what the gate remembers about them.
type Disk struct {
	Dir string
	// Lock is held by every process that may write to the folder.
	Lock *os.File
}

// OpenDisk locks a data folder, waiting for the processes of an earlier start to be gone.
func OpenDisk(dir string) (*Disk, error) {
	lock, err := process.Lock(dir)
	return &Disk{dir, lock}, err
}

// EngineDir is where the engine keeps its files.
func (d *Disk) EngineDir() string { return filepath.Join(d.Dir, "engine") }

func (d *Disk) asideDir() string      { return filepath.Join(d.Dir, "set-aside") }
func (d *Disk) condemnedFile() string { return filepath.Join(d.Dir, "condemned") }

// startsFile has one byte for each start since the node last caught up.
func (d *Disk) startsFile() string { return filepath.Join(d.Dir, "failed-starts") }

func (d *Disk) noteStart() error {
	starts, _ := os.ReadFile(d.startsFile())
	return os.WriteFile(d.startsFile(), append(starts, '.'), 0o600)
}

func (d *Disk) noteStuck() error {
	return os.WriteFile(d.startsFile(), bytes.Repeat([]byte{'.'}, mostFailedStarts), 0o600)
}

func (d *Disk) noteCaughtUp() { _ = os.Remove(d.startsFile()) }

func (d *Disk) keepsFailing() bool {
	starts, _ := os.ReadFile(d.startsFile())
	return len(starts) >= mostFailedStarts
}

func (d *Disk) condemn() error { return renameio.WriteFile(d.condemnedFile(), nil, 0o600) }

func (d *Disk) isCondemned() bool {
	_, err := os.Stat(d.condemnedFile())
	return err == nil
}

// setAside empties the disk, and keeps the last contents for whoever wants to know what went wrong.
func (d *Disk) setAside() error {
	slog.Warn("setting this node's data aside", "to", d.asideDir())
	if err := os.RemoveAll(d.asideDir()); err != nil {
		return err
	}
	if err := os.Rename(d.EngineDir(), d.asideDir()); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return errors.Join(d.ForgetPromotion(), os.RemoveAll(d.condemnedFile()), os.RemoveAll(d.startsFile()))
}

// makeRoom tells whether there is space to start, giving up what was set aside if it must.
func (d *Disk) makeRoom() bool {
	return d.hasRoom(leastFreeBytes) || os.RemoveAll(d.asideDir()) == nil && d.hasRoom(leastFreeBytes)
}

// IsFull tells whether a running engine should make way for the others. It takes less room to go on
// than to start, so that a node does not come and go.
func (d *Disk) IsFull() bool { return !d.hasRoom(leastFreeBytes / 4) }

func (d *Disk) hasRoom(bytes uint64) bool {
	var stats unix.Statfs_t
	return unix.Statfs(d.Dir, &stats) == nil && stats.Bavail*uint64(stats.Bsize) >= bytes
}
