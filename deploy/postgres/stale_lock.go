package postgres

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"circlestore/deploy/process"
)

// removeStaleLock clears postmaster.pid, whose process id may be anyone's by now. If it is a server
// that escaped its warden, that server is shut down first.
func (n *Node) removeStaleLock() error {
	file := filepath.Join(n.disk.EngineDir(), "postmaster.pid")
	content, _ := os.ReadFile(file)
	var pid int
	_, _ = fmt.Sscan(string(content), &pid)
	workingDir, _ := os.Stat(fmt.Sprintf("/proc/%d/cwd", pid))
	dir, _ := os.Stat(n.disk.EngineDir())
	if server, alive := process.Find(pid); alive && os.SameFile(workingDir, dir) {
		server.Signal(syscall.SIGQUIT)
		if !server.Await(time.Minute) {
			return fmt.Errorf("PostgreSQL still runs in this folder, as process %d", pid)
		}
	}
	return os.RemoveAll(file)
}
