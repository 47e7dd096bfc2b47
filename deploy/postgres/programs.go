package postgres

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"circlestore/deploy/process"
)

// binDir prefers a bundle's PostgreSQL to the system's, and the newest version of either.
func binDir() string {
	for _, root := range []string{process.Prefix(), "/"} {
		if found, _ := filepath.Glob(filepath.Join(root, "usr/lib/postgresql/[1-9][0-9]/bin/postgres")); len(found) > 0 {
			return filepath.Dir(found[len(found)-1])
		}
	}
	server, _ := exec.LookPath("postgres")
	return filepath.Dir(server)
}

func locate(program string) string {
	for _, dir := range []string{binDir(), filepath.Join(process.Prefix(), "usr/bin"), "/usr/bin"} {
		if path, err := exec.LookPath(filepath.Join(dir, program)); err == nil {
			return path
		}
	}
	return program
}

// command prepares one of PostgreSQL's programs, or Python. None of the caller's PG* or PATRONI_*
// variables reach it, and its messages are in English, since some of them are read.
func (n *Node) command(ctx context.Context, program string, args ...string) (*exec.Cmd, error) {
	command, err := process.Warded(ctx, n.disk.Lock, locate(program), args...)
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + n.disk.Dir, "LC_ALL=C", "PYTHONUTF8=1",
		"PGSERVICE=circlestore", "PGSERVICEFILE=" + n.configFile("service.conf"),
		IdentityVariable + "=" + n.identity.Dir,
		"PYTHONPATH=" + filepath.Join(process.Prefix(), "patroni"),
		"LD_LIBRARY_PATH=" + filepath.Join(process.Prefix(), "lib"),
	}
	return command, err
}

func (n *Node) execute(ctx context.Context, program string, args ...string) error {
	command, err := n.command(ctx, program, args...)
	if err != nil {
		return err
	}
	command.Stdout, command.Stderr = nil, nil
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, output)
	}
	return nil
}
