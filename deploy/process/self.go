package process

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/user"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// Prefix is the folder that holds this program's bin/, and what was installed or bundled with it.
func Prefix() string {
	program, _ := os.Executable()
	return filepath.Dir(filepath.Dir(program))
}

// Restart replaces this process with a fresh start of itself, under the same process id.
func Restart() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, os.Environ())
}

// RestartWithoutRoot gives the folders to the user postgres, or to nobody, and restarts as that user.
// If one of them, or this program, lies in a folder that only root may enter, the process keeps the
// capability to enter it.
func RestartWithoutRoot(folders ...string) error {
	uid, gid, err := unprivilegedUser()
	if err != nil {
		return err
	}
	hidden := isHidden(filepath.Join(Prefix(), "bin"))
	for _, folder := range folders {
		hidden = hidden || isHidden(folder)
		err := filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
			return errors.Join(err, os.Lchown(path, uid, gid))
		})
		if err != nil {
			return err
		}
	}
	// Capabilities belong to a thread, and exec takes those of the thread that calls it.
	runtime.LockOSThread()
	err = errors.Join(unix.Prctl(unix.PR_SET_KEEPCAPS, 1, 0, 0, 0),
		syscall.Setgroups(nil), syscall.Setgid(gid), syscall.Setuid(uid))
	if err == nil && hidden {
		slog.Warn("keeping the capability to enter any folder, since this node's are inside a private one")
		if keep(unix.CAP_DAC_READ_SEARCH) != nil && keep(unix.CAP_DAC_OVERRIDE) != nil {
			err = fmt.Errorf("PostgreSQL cannot run as root: let other users enter the folders above %v and %s", folders, Prefix())
		}
	}
	if err != nil {
		return err
	}
	return Restart()
}

func unprivilegedUser() (uid, gid int, err error) {
	account, err := user.Lookup("postgres")
	if err != nil {
		if account, err = user.Lookup("nobody"); err != nil {
			return 0, 0, err
		}
	}
	uid, uidErr := strconv.Atoi(account.Uid)
	gid, gidErr := strconv.Atoi(account.Gid)
	return uid, gid, errors.Join(uidErr, gidErr)
}

func isHidden(path string) bool {
	for path != "/" {
		path = filepath.Dir(path)
		if info, err := os.Stat(path); err != nil || info.Mode()&0o001 == 0 {
			return true
		}
	}
	return false
}

func keep(capability uintptr) error {
	only := uint32(1) << capability
	sets := [2]unix.CapUserData{{Effective: only, Permitted: only, Inheritable: only}}
	if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]); err != nil {
		return err
	}
	return unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_RAISE, capability, 0, 0)
}
