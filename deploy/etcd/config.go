package etcd

import (
	"context"
	"net/url"
	"os"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"circlestore/deploy/topology"
)

// A request may carry 16 MiB of values, and its keys and framing besides.
const maxRequestBytes = 17 << 20

func (m *Member) config(founding bool) *embed.Config {
	config := embed.NewConfig()
	config.Name, config.Dir = m.self.Name, m.dir
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(m.logger)
	m.configureNetwork(config)
	if !founding {
		config.ClusterState = embed.ClusterStateFlagExisting
	}
	config.ElectionMs, config.TickMs = m.identity.ElectionMillis, m.identity.ElectionMillis/10
	config.MaxRequestBytes, config.MaxTxnOps = maxRequestBytes, 1024
	config.QuotaBackendBytes = m.identity.EtcdQuotaBytes
	// Entries are whole batches, and those kept for a slow follower are kept in memory.
	config.SnapshotCount, config.SnapshotCatchUpEntries = 2000, 2000
	config.WatchProgressNotifyInterval = time.Second
	config.GRPCKeepAliveMinTime = 100 * time.Millisecond
	config.GRPCAdditionalServerOptions = m.refuseUntilAnswering()
	return config
}

func (m *Member) configureNetwork(config *embed.Config) {
	at := func(address string) []url.URL { return []url.URL{{Scheme: "https", Host: address}} }
	config.ListenClientUrls = at(m.self.ListenAddress(topology.EtcdClients))
	config.AdvertiseClientUrls = at(m.self.Address(topology.EtcdClients))
	// Patroni speaks JSON. Sharing a port with it would put gRPC behind Go's slower HTTP/2 server.
	config.ListenClientHttpUrls = at(m.self.ListenAddress(topology.EtcdHTTP))
	config.ListenPeerUrls = at(m.self.ListenAddress(topology.EtcdPeers))
	config.AdvertisePeerUrls = at(m.self.Address(topology.EtcdPeers))
	var members []string
	for _, node := range m.identity.Nodes(topology.Etcd) {
		members = append(members, node.Name+"=https://"+node.Address(topology.EtcdPeers))
	}
	config.InitialCluster, config.InitialClusterToken = strings.Join(members, ","), "circlestore"

	config.ClientTLSInfo = transport.TLSInfo{
		CertFile: m.identity.CertFile(), KeyFile: m.identity.KeyFile(),
		TrustedCAFile: m.identity.CAFile(), ClientCertAuth: true,
	}
	// Peers are known by name, not by source address, which a machine with two interfaces changes.
	config.PeerTLSInfo = config.ClientTLSInfo
	config.PeerTLSInfo.AllowedCNs, config.PeerTLSInfo.SkipClientSANVerify = m.identity.Names(topology.Etcd), true
}

func (m *Member) refuseUntilAnswering() []grpc.ServerOption {
	refusal := status.Error(codes.Unavailable, "this member is catching up")
	unary := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
		if !m.answering.Load() || m.hasLossToAnnounce.Load() {
			return nil, refusal
		}
		return next(ctx, request)
	}
	stream := func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, next grpc.StreamHandler) error {
		if !m.answering.Load() || m.hasLossToAnnounce.Load() {
			return refusal
		}
		return next(server, stream)
	}
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(unary), grpc.ChainStreamInterceptor(stream)}
}

type crashHook func()

func (crash crashHook) OnWrite(*zapcore.CheckedEntry, []zapcore.Field) { crash() }

// newLogger logs etcd's warnings as JSON, and no more than a few of a kind in a row.
func newLogger(crash func()) *zap.Logger {
	format := zap.NewProductionEncoderConfig()
	format.TimeKey, format.EncodeTime = "time", zapcore.RFC3339NanoTimeEncoder
	core := zapcore.NewCore(zapcore.NewJSONEncoder(format), os.Stderr, zap.WarnLevel)
	return zap.New(zapcore.NewSamplerWithOptions(core, 10*time.Second, 3, 0),
		zap.WithFatalHook(crashHook(crash)), zap.WithPanicHook(crashHook(crash)))
}
