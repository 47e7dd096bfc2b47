package trial

import (
	"errors"
	"fmt"

	"github.com/prometheus/procfs"

	"circlestore/deploy/topology"
)

// mostRelayMB is what a relay may have resident at any moment of any trial, the overload among them.
const mostRelayMB = 256

// weigh notes the most memory that the relays among some nodes have ever had. It must come before they end.
func (m *Machine) weigh(nodes ...topology.Node) {
	for _, node := range nodes {
		if relay := m.Process(node); node.Kind == topology.Relay && relay.IsAlive() {
			m.relayPeakMB = max(m.relayPeakMB, peakMB(relay.PID))
		}
	}
}

func peakMB(pid int) uint64 {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	status, _ := proc.NewStatus()
	return status.VmHWM / 1e6
}

// RelayPeakMB is the most memory that any relay of this participant's had before it was ended.
func (t *Trial) RelayPeakMB() (peak uint64) {
	for _, machine := range t.machines {
		peak = max(peak, machine.relayPeakMB)
	}
	return peak
}

// JudgeMemory fails if that is over the bound. It follows Forget, which ends every relay.
func (t *Trial) JudgeMemory() error {
	switch peak := t.RelayPeakMB(); {
	case len(t.machines) > 0 && peak == 0:
		return errors.New("no relay's memory could be read")
	case peak > mostRelayMB:
		return fmt.Errorf("a relay had %d MB resident, where %d are allowed", peak, mostRelayMB)
	}
	return nil
}
