package trial

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"circlestore/deploy/topology"
)

const (
	volumeSize = "2G"

	// Requests to a file system, from linux/fs.h and linux/ext4.h.
	freeze, thaw, shutDown = 0xc0045877, 0xc0045878, 0x8004587d
	withoutFlushingTheLog  = 2
)

// volume is an ext4 file system in a file, which can fill up, be slow and lose power without harm to anything else.
type volume struct{ image, dir string }

func newVolume(dir string) (*volume, error) {
	v := &volume{dir + ".ext4", dir}
	if err := run("mkfs.ext4", "-q", "-E", "lazy_journal_init=1", v.image, volumeSize); err != nil {
		return nil, err
	}
	return v, v.mount()
}

// The long commit interval keeps ext4 from saving what nobody asked it to.
func (v *volume) mount() error {
	return run("mount", "-o", "loop,commit=300,noinit_itable", v.image, v.dir)
}

func (v *volume) unmount() error { return syscall.Unmount(v.dir, syscall.MNT_DETACH) }

func (v *volume) request(code uint, argument int) error {
	dir, err := os.Open(v.dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	return unix.IoctlSetPointerInt(int(dir.Fd()), code, argument)
}

// cutPower drops all that a paused machine has not synced. Its nodes must then be killed, and powerOn called.
func cutPower(m *Machine, _ ...topology.Node) error {
	return m.volume.request(shutDown, withoutFlushingTheLog)
}

func powerOn(m *Machine, _ ...topology.Node) error {
	return errors.Join(syscall.Unmount(m.volume.dir, 0), m.volume.mount())
}

// slowDisk holds up a machine's writes for 400 ms at a time, and returns when the spell is over.
func slowDisk(spell time.Duration) harm {
	return func(m *Machine, _ ...topology.Node) (err error) {
		for end := time.Now().Add(spell); err == nil && time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			if err = m.volume.request(freeze, 0); err == nil {
				time.Sleep(400 * time.Millisecond)
				err = m.volume.request(thaw, 0)
			}
		}
		return err
	}
}
