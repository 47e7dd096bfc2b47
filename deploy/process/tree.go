// Package process starts, finds and ends the operating system's processes. It needs Linux.
package process

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Handle names a process in a way that survives the reuse of its id.
type Handle struct {
	PID     int    `json:"pid"`
	Started uint64 `json:"started"`
}

// Find makes a handle for a live process.
func Find(pid int) (handle Handle, alive bool) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return Handle{}, false
	}
	stat, err := proc.Stat()
	return Handle{pid, stat.Starttime}, err == nil && isAlive(stat)
}

// A zombie's other threads may still be running, and holding its ports.
func isAlive(stat procfs.ProcStat) bool {
	return stat.State != "Z" && stat.State != "X" || stat.NumThreads > 1
}

// IsAlive tells whether the process still runs, or is paused.
func (h Handle) IsAlive() bool {
	now, alive := Find(h.PID)
	return alive && now == h
}

// Signal signals the process, if it is still the same one.
func (h Handle) Signal(signal syscall.Signal) {
	if h.IsAlive() {
		_ = syscall.Kill(h.PID, signal)
	}
}

// Await waits for the process to end, and tells whether it did in time.
func (h Handle) Await(patience time.Duration) bool {
	for deadline := time.Now().Add(patience); h.IsAlive(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// Descendant is a process below another.
type Descendant struct {
	Handle
	Program string
}

// Descendants lists the live processes below some others, parents before their children. Each call reads the whole
// table of processes, which takes long on a busy machine.
func Descendants(roots ...int) (found []Descendant) {
	children := map[int][]Descendant{}
	procs, _ := procfs.AllProcs()
	for _, proc := range procs {
		if stat, err := proc.Stat(); err == nil && isAlive(stat) {
			children[stat.PPID] = append(children[stat.PPID], Descendant{Handle{stat.PID, stat.Starttime}, stat.Comm})
		}
	}
	for _, root := range roots {
		found = append(found, children[root]...)
	}
	for i := 0; i < len(found); i++ {
		found = append(found, children[found[i].PID]...)
	}
	return found
}
