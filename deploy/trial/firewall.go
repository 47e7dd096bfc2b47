package trial

import (
	"encoding/binary"
	"os"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"

	"circlestore/deploy/topology"
)

// Offsets in a TCP header.
const sourcePort, destinationPort = 0, 2

// A firewall knows ports and not processes, so a node's traffic is that of the ports it listens on and of those it
// dials. PostgreSQL's port counts as dialled by PostgreSQL: cutting that off also takes the archive from its
// machine's relay, and a relay that is cut off alone keeps it.
var (
	listensOn = map[topology.Kind][]topology.Port{
		topology.Relay:    {topology.RelayDevices, topology.RelayPeers},
		topology.Etcd:     {topology.EtcdClients, topology.EtcdHTTP, topology.EtcdPeers, topology.EtcdGate},
		topology.Postgres: {topology.PostgresClients, topology.PatroniAPI, topology.PostgresGate},
	}
	dials = map[topology.Kind][]topology.Port{
		topology.Relay:    {topology.RelayPeers, topology.EtcdClients},
		topology.Etcd:     {topology.EtcdPeers, topology.EtcdGate},
		topology.Postgres: {topology.PostgresClients, topology.PatroniAPI, topology.PostgresGate, topology.EtcdHTTP},
	}
)

var (
	deafen = dropping("in", nftables.ChainHookInput, destinationPort, sourcePort)
	mute   = dropping("out", nftables.ChainHookPostrouting, sourcePort, destinationPort)
)

func cutOff(m *Machine, nodes ...topology.Node) error {
	if err := deafen(m, nodes...); err != nil {
		return err
	}
	return mute(m, nodes...)
}

// dropping silently drops the packets of nodes in one direction. All three machines use the same ports.
func dropping(name string, hook *nftables.ChainHook, ownPort, otherPort uint32) harm {
	return func(m *Machine, nodes ...topology.Node) error {
		return m.changeFirewall(func(firewall *nftables.Conn, table *nftables.Table) {
			chain := firewall.AddChain(&nftables.Chain{
				Name: name, Table: table, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: nftables.ChainPriorityFilter,
			})
			for _, node := range nodes {
				for offset, ports := range map[uint32][]topology.Port{ownPort: listensOn[node.Kind], otherPort: dials[node.Kind]} {
					for _, port := range ports {
						firewall.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: drop(offset, node.FirstPort+int(port))})
					}
				}
			}
		})
	}
}

func drop(offset uint32, port int) []expr.Any {
	return []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: offset, Len: 2},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: binary.BigEndian.AppendUint16(nil, uint16(port))},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}
}

// reconnect ends every cut on a machine.
func reconnect(m *Machine, _ ...topology.Node) error {
	if m.place.IsLoopback() {
		return nil
	}
	return m.changeFirewall(func(firewall *nftables.Conn, table *nftables.Table) { firewall.DelTable(table) })
}

func (m *Machine) changeFirewall(change func(*nftables.Conn, *nftables.Table)) error {
	firewall := &nftables.Conn{}
	if m.namespace != "" {
		namespace, err := os.Open(m.namespace)
		if err != nil {
			return err
		}
		defer namespace.Close()
		firewall.NetNS = int(namespace.Fd())
	}
	// Clusters on different ports can share machines.
	name := "circlestore-trial-" + m.place.PortNumber(0)
	change(firewall, firewall.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: name}))
	return firewall.Flush()
}
