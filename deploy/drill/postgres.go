package drill

import (
	"context"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"circlestore/deploy/topology"
)

type postgresStore struct {
	pool    *pgxpool.Pool
	created atomic.Bool
}

// Postgres connects to whichever node is the primary, as a relay does.
func Postgres(identity *topology.Identity) (Store, error) {
	address, err := identity.PostgresURL()
	if err != nil {
		return nil, err
	}
	pool, err := pgxpool.New(context.Background(), address+"&pool_max_conns=16&sslrootcert="+url.QueryEscape(identity.CAFile()))
	return &postgresStore{pool: pool}, err
}

func (s *postgresStore) Write(ctx context.Context, key string, value []byte) error {
	// When this expires the driver stops listening before it cancels, so it never sees the false
	// success of a commit that gave up waiting for a standby.
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second+time.Duration(len(value))*time.Microsecond)
	defer cancel()
	if !s.created.Load() {
		if _, err := s.pool.Exec(ctx, "CREATE TABLE IF NOT EXISTS drill (key text PRIMARY KEY, value bytea)"); err != nil {
			return err
		}
	}
	if _, err := s.pool.Exec(ctx, "INSERT INTO drill VALUES ($1, $2)", key, value); err != nil {
		s.pool.Reset()
		return err
	}
	s.created.Store(true)
	return nil
}

func (s *postgresStore) Read(ctx context.Context, prefix string) (map[string][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	var key string
	var value []byte
	stored := map[string][]byte{}
	rows, _ := s.pool.Query(ctx, "SELECT key, value FROM drill WHERE starts_with(key, $1)", prefix)
	_, err := pgx.ForEachRow(rows, []any{&key, &value}, func() error {
		stored[key] = value
		return nil
	})
	return stored, err
}

func (s *postgresStore) Delete(ctx context.Context, prefix string) error {
	_, err := s.pool.Exec(ctx, "DELETE FROM drill WHERE starts_with(key, $1)", prefix)
	return err
}

// Close does not wait for connections to a node that may be paused.
func (s *postgresStore) Close() { go s.pool.Close() }
