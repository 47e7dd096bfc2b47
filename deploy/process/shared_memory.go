package process

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Segments lists the ids of the System V shared memory that the processes made, and that is still in use.
func Segments(creators ...Handle) (ids []int) {
	table, _ := os.ReadFile("/proc/sysvipc/shm")
	for line := range strings.Lines(string(table)) {
		var key, id, permissions, size, creator, lastUser, users int
		_, err := fmt.Sscanf(line, "%d %d %o %d %d %d %d", &key, &id, &permissions, &size, &creator, &lastUser, &users)
		// An unused segment may be that of an earlier process with the same id.
		if err == nil && users > 0 && slices.ContainsFunc(creators, func(h Handle) bool { return h.PID == creator }) {
			ids = append(ids, id)
		}
	}
	return ids
}

// Kill sends SIGKILL, and frees the shared memory that the processes would leave behind. Each PostgreSQL server has one
// segment, and a machine has room for 4,096 of them: after that, no server starts on it.
func Kill(handles ...Handle) {
	segments := Segments(handles...)
	for _, handle := range handles {
		handle.Signal(unix.SIGKILL)
	}
	for _, id := range segments {
		// The kernel removes it when the last process has let go of it.
		_, _ = unix.SysvShmCtl(id, unix.IPC_RMID, nil)
	}
}
