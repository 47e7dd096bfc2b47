package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"

	"circlestore/deploy/process"
	"circlestore/deploy/topology"
)

// ClaimMachines picks ports for the cluster in a folder, from below the range that Linux gives to outgoing
// connections: one of those could take a dead node's port. Another cluster of this user's is not given them while
// the folder exists, although they look free whenever its nodes are down.
func ClaimMachines(root string) (machines [3]topology.Machine, err error) {
	const lowest, blocks, perMachine = 21000, 380, int(topology.PortCount)
	claims := filepath.Join(os.TempDir(), fmt.Sprint("circlestore-ports-", os.Getuid()))
	root, err = filepath.Abs(root)
	if err = errors.Join(err, os.MkdirAll(root, 0o755), os.MkdirAll(claims, 0o700)); err != nil {
		return machines, err
	}
	lock, err := process.Lock(claims)
	if err != nil {
		return machines, err
	}
	defer lock.Close()
	for _, block := range rand.Perm(blocks) {
		for i := range machines {
			machines[i] = topology.Machine{Host: "127.0.0.1", FirstPort: lowest + (block*len(machines)+i)*perMachine}
		}
		// A link to the folder, which dangles once that is gone.
		claim := filepath.Join(claims, machines[0].PortNumber(0))
		if _, unclaimed := os.Stat(claim); unclaimed != nil && isFree(machines[0]) && isFree(machines[1]) && isFree(machines[2]) {
			return machines, errors.Join(os.RemoveAll(claim), os.Symlink(root, claim))
		}
	}
	return machines, fmt.Errorf("found no free ports: delete the folders of old clusters, which %s lists", claims)
}

func isFree(machine topology.Machine) bool {
	for port := range topology.PortCount {
		listener, err := net.Listen("tcp", machine.Address(port))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}
