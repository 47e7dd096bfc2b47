package drill

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"circlestore/deploy/topology"
)

// etcdStore uses one member until it fails, and then the next, as a relay does.
type etcdStore struct {
	members []*clientv3.Client
	turn    atomic.Int64
}

// Etcd connects to these members.
func Etcd(identity *topology.Identity, nodes ...topology.Node) (Store, error) {
	store := &etcdStore{}
	eager := backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1, MaxDelay: 100 * time.Millisecond}
	for _, node := range nodes {
		client, err := clientv3.New(clientv3.Config{
			Endpoints: []string{"https://" + node.Address(topology.EtcdClients)}, TLS: identity.TLS(),
			Logger: zap.NewNop(), MaxCallSendMsgSize: math.MaxInt32 - 1, MaxUnaryRetries: 1,
			DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: 5 * time.Second,
			DialOptions: []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{Backoff: eager, MinConnectTimeout: 2 * time.Second})},
		})
		if err != nil {
			return nil, err
		}
		store.members = append(store.members, client)
	}
	return store, nil
}

func (s *etcdStore) do(ctx context.Context, timeout time.Duration, op clientv3.Op) (clientv3.OpResponse, error) {
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), timeout)
	defer cancel()
	turn := s.turn.Load()
	response, err := s.members[turn%int64(len(s.members))].Do(ctx, op)
	if err != nil {
		s.turn.CompareAndSwap(turn, turn+1)
	}
	return response, err
}

func (s *etcdStore) Write(ctx context.Context, key string, value []byte) error {
	timeout := 300*time.Millisecond + time.Duration(len(value))*time.Microsecond
	_, err := s.do(ctx, timeout, clientv3.OpPut(key, string(value)))
	return err
}

func (s *etcdStore) Read(ctx context.Context, prefix string) (map[string][]byte, error) {
	response, err := s.do(ctx, 15*time.Second, clientv3.OpGet(prefix, clientv3.WithPrefix()))
	if err != nil {
		return nil, err
	}
	stored := map[string][]byte{}
	for _, kv := range response.Get().Kvs {
		stored[string(kv.Key)] = kv.Value
	}
	return stored, nil
}

func (s *etcdStore) Delete(ctx context.Context, prefix string) error {
	_, err := s.do(ctx, 15*time.Second, clientv3.OpDelete(prefix, clientv3.WithPrefix()))
	return err
}

func (s *etcdStore) Close() {
	for _, member := range s.members {
		member.Close()
	}
}
