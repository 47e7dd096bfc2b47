package postgres

import (
	"context"
	"errors"
	"path"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

// headKeys has one key for each store.
const headKeys = "/circlestore/head/"

var errHadHistory = errors.New(
	"PostgreSQL has run before, and may have held history that etcd no longer has: bring its disks back, or restore a backup to a new cluster")

// Refound founds PostgreSQL beside an etcd that already serves, as after a first start that failed.
func Refound(ctx context.Context, operator *topology.Identity) error {
	gates, nodes := gate.NewClient(operator), operator.Nodes(topology.Postgres)
	reports := gates.Reports(ctx, nodes)
	if err := gate.AllBlank(reports); err != nil {
		return err
	}
	// A Patroni that is still trying needs its keys.
	if !slices.ContainsFunc(reports, func(report gate.Report) bool { return report.Founding }) {
		if err := forgetFounding(ctx, operator); err != nil {
			return err
		}
	}
	return gates.Found(ctx, nodes)
}

// forgetFounding deletes Patroni's keys, with which empty nodes would wait for a primary for ever. That loses nothing
// if there is no store, or if Patroni never got as far as noting a database's id.
func forgetFounding(ctx context.Context, operator *topology.Identity) error {
	client, err := connectToEtcd(operator)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	keys := path.Join(namespace, scope) + "/"
	hasID := clientv3.Compare(clientv3.Value(keys+"initialize"), "!=", "")
	hasNoStore := clientv3.Compare(clientv3.Version(headKeys), "=", 0).WithPrefix()
	forget := clientv3.OpDelete(keys, clientv3.WithPrefix())
	forgetIfUnused := clientv3.OpTxn([]clientv3.Cmp{hasNoStore}, []clientv3.Op{forget}, nil)
	response, err := client.Txn(ctx).If(hasID).Then(forgetIfUnused).Else(forget).Commit()
	if err == nil && response.Succeeded && !response.Responses[0].GetResponseTxn().Succeeded {
		return errHadHistory
	}
	return err
}
