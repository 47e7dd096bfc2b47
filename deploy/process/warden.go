package process

import (
	"context"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// WardenCommand is the hidden subcommand of this program that calls Ward.
const WardenCommand = "warden"

const shutdownPatience = 20 * time.Second

// Lock waits for sole use of a folder, which lasts until every copy of the returned file is closed.
func Lock(dir string) (*os.File, error) {
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	return lock, unix.Flock(int(lock.Fd()), unix.LOCK_EX)
}

// Warded prepares a program whose processes all end when this one does, even by SIGKILL, and which
// keeps the lock until they have. Patroni detaches PostgreSQL, which would otherwise outlive its gate.
// When ctx ends, the program is sent SIGTERM.
func Warded(ctx context.Context, lock *os.File, program string, args ...string) (*exec.Cmd, error) {
	command := exec.CommandContext(ctx, "/proc/self/exe", append([]string{WardenCommand, program}, args...)...)
	command.Args[0] = os.Args[0]
	command.Dir, command.Stdout, command.Stderr = "/", os.Stderr, os.Stderr
	command.ExtraFiles = []*os.File{lock}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	// Nothing is written to this pipe: the warden sees it close when this process is gone.
	_, err := command.StdinPipe()
	return command, err
}

// Ward runs a program, adopts whatever it detaches, and kills all that is left when the program ends
// or stdin closes. It returns the program's exit code.
func Ward(program string, args []string) (int, error) {
	const lockDescriptor = 3
	syscall.CloseOnExec(lockDescriptor)
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	terminate := make(chan os.Signal, 1)
	signal.Notify(terminate, syscall.SIGTERM)
	command := exec.Command(program, args...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	if err := command.Start(); err != nil {
		return 0, err
	}
	defer killDescendants()
	ended := make(chan int, 3)
	go func() { ended <- reapUntil(command.Process.Pid) }()
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		ended <- 1
	}()
	go func() {
		_ = command.Process.Signal(<-terminate)
		time.Sleep(shutdownPatience)
		ended <- 1
	}()
	return <-ended, nil
}

func reapUntil(pid int) int {
	for {
		var status syscall.WaitStatus
		if reaped, err := syscall.Wait4(-1, &status, 0, nil); reaped == pid || err == syscall.ECHILD {
			return status.ExitStatus()
		}
	}
}

func killDescendants() {
	for left := Descendants(os.Getpid()); len(left) > 0; left = Descendants(os.Getpid()) {
		for _, descendant := range left {
			Kill(descendant.Handle)
		}
		time.Sleep(5 * time.Millisecond)
	}
	for reaped := 1; reaped > 0; {
		reaped, _ = syscall.Wait4(-1, nil, syscall.WNOHANG, nil)
	}
}
