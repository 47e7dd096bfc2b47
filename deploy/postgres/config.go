package postgres

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"circlestore/deploy/topology"
)

// The hidden subcommands of this program that Patroni calls.
const (
	WitnessCommand  = "await-witness"
	DatabaseCommand = "create-database"
)

const (
	superuser = "postgres"
	namespace = "/patroni"
	scope     = "circlestore"
)

type settings = map[string]any

// sizes must be no smaller on a standby than on its primary, so Patroni keeps them for the whole cluster.
var sizes = settings{"max_connections": 200, "max_wal_senders": 10, "max_worker_processes": 8}

// serverSettings are those of a serving node, and of one that is being inspected.
func (n *Node) serverSettings() settings {
	return settings{
		"ssl": "on", "ssl_ca_file": n.identity.CAFile(), "ssl_min_protocol_version": "TLSv1.3",
		"ssl_cert_file": n.identity.CertFile(), "ssl_key_file": n.identity.KeyFile(),
		"hba_file": n.configFile("hba.conf"), "ident_file": n.configFile("ident.conf"),
		"unix_socket_directories": "",
		// Fixed, where Patroni's synchronous mode would shrink it: every commit is on two disks, always.
		"synchronous_standby_names": `ANY 1 ("` + strings.Join(n.identity.Names(topology.Postgres), `","`) + `")`,
		"synchronous_commit":        "on",
		"shared_buffers":            "256MB",
		"jit":                       "off",
		// In the data folder, so that a killed node leaks no shared memory.
		"dynamic_shared_memory_type":  "mmap",
		"wal_retrieve_retry_interval": "500ms",
		"wal_sender_timeout":          "10s", "wal_receiver_timeout": "10s",
		"tcp_keepalives_idle": 10, "tcp_keepalives_interval": 2, "tcp_keepalives_count": 5,
		// A failed statement's parameters would put ciphertext in the log.
		"log_parameter_max_length": 0, "log_error_verbosity": "terse", "log_checkpoints": "off",
	}
}

// clusterSettings are stored in etcd when the cluster is founded.
func clusterSettings() settings {
	// Without slots, a dead standby cannot fill the primary's disk. One that falls further behind is copied anew.
	parameters := settings{"wal_keep_size": "1GB"}
	for name, value := range sizes {
		parameters[name] = value
	}
	return settings{
		// 20 s is the least that Patroni accepts.
		"ttl": 20, "loop_wait": 1, "retry_timeout": 9, "primary_start_timeout": 20,
		"check_timeline": true,
		// The witness decides who is far enough ahead. Patroni's own limit could only refuse the best.
		"maximum_lag_on_failover": int64(1) << 62,
		"postgresql":              settings{"use_slots": false, "use_pg_rewind": true, "parameters": parameters},
	}
}

func (n *Node) patroniSettings(program string) settings {
	id := n.identity
	// This program's driver would take the service's options for the server's.
	callback := func(command string) string { return fmt.Sprintf("env -u PGSERVICE %q %s %q", program, command, id.Dir) }
	login := func(user string) settings {
		return settings{
			"username": user, "sslmode": "verify-full",
			"sslrootcert": id.CAFile(), "sslcert": id.CertFile(), "sslkey": id.KeyFile(),
		}
	}
	return settings{
		"namespace": namespace, "scope": scope, "name": n.self.Name,
		"log":      settings{"level": "INFO", "deduplicate_heartbeat_logs": true},
		"watchdog": settings{"mode": "off"},
		"restapi": settings{
			"listen": n.self.ListenAddress(topology.PatroniAPI), "connect_address": n.self.Address(topology.PatroniAPI),
			"cafile": id.CAFile(), "certfile": id.CertFile(), "keyfile": id.KeyFile(), "verify_client": "required",
		},
		"ctl": settings{"cacert": id.CAFile(), "certfile": id.CertFile(), "keyfile": id.KeyFile()},
		"etcd3": settings{
			"hosts": id.Addresses("", topology.Etcd, topology.EtcdHTTP), "use_proxies": true,
			"protocol": "https", "cacert": id.CAFile(), "cert": id.CertFile(), "key": id.KeyFile(),
		},
		"bootstrap": settings{
			"dcs": clusterSettings(), "post_bootstrap": callback(DatabaseCommand),
			"initdb": []any{"data-checksums", settings{"encoding": "UTF8"}, settings{"locale": "C"}, settings{"auth": "reject"}},
		},
		"postgresql": settings{
			"listen": n.self.ListenAddress(topology.PostgresClients), "connect_address": n.self.Address(topology.PostgresClients),
			"data_dir": n.disk.EngineDir(), "bin_dir": binDir(), "pgpass": n.configFile("pgpass"),
			"bin_name":       settings{RewindProgram: n.configFile(RewindProgram)},
			"authentication": settings{"superuser": login(superuser), "replication": login(superuser)},
			"parameters":     n.serverSettings(), "pre_promote": fmt.Sprintf("%s %q", callback(WitnessCommand), n.disk.Dir),
			"basebackup": settings{"checkpoint": "fast"},
		},
	}
}

func (n *Node) configFile(name string) string { return filepath.Join(n.disk.Dir, name) }

// writeAccessRules lets the relays in by password, and the PostgreSQL nodes and the operator by certificate.
func (n *Node) writeAccessRules() error {
	rules := fmt.Sprintf(`hostssl %[1]s %[1]s all scram-sha-256
hostssl all,replication %[2]s all cert map=nodes
`, topology.Database, superuser)
	var names strings.Builder
	for _, name := range append(n.identity.Names(topology.Postgres), topology.Operator) {
		fmt.Fprintf(&names, "nodes %s %s\n", name, superuser)
	}
	if err := os.WriteFile(n.configFile("hba.conf"), []byte(rules), 0o600); err != nil {
		return err
	}
	return os.WriteFile(n.configFile("ident.conf"), []byte(names.String()), 0o600)
}

// libpqService makes Patroni and PostgreSQL's tools give up a connection that has been silent for 3 s. Patroni waits
// for a query for as long as TCP does, and one that began during a cut would end as long after it as the cut lasted.
const libpqService = `[circlestore]
tcp_user_timeout=3000
keepalives_idle=1
keepalives_interval=1
`

func (n *Node) writeLibpqService() error {
	return os.WriteFile(n.configFile("service.conf"), []byte(libpqService), 0o600)
}

func (n *Node) writePatroniConfig() (path string, err error) {
	program, err := os.Executable()
	if err != nil {
		return "", err
	}
	if err := n.linkRewindProgram(program); err != nil {
		return "", err
	}
	// JSON is YAML.
	content, err := json.MarshalIndent(n.patroniSettings(program), "", "  ")
	if err != nil {
		return "", err
	}
	path = n.configFile("patroni.yml")
	return path, os.WriteFile(path, content, 0o600)
}
