package postgres

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"circlestore/deploy/gate"
)

// awaitEtcdVersion waits until some etcd member answers, and none says that the cluster's version is undecided, as
// they do for a moment after founding. Patroni exits on that answer, and the order to found would be lost with it.
func awaitEtcdVersion(ctx context.Context, transport *http.Transport, members []string) error {
	defer transport.CloseIdleConnections()
	client := &http.Client{Transport: transport, Timeout: time.Second}
	for {
		versions := map[string]bool{}
		for _, member := range members {
			if version, err := clusterVersion(client, member); err == nil {
				versions[version] = true
			}
		}
		if len(versions) > 0 && !versions["not_decided"] {
			return nil
		}
		if err := gate.Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
}

func clusterVersion(client *http.Client, member string) (string, error) {
	response, err := client.Get(member + "/version")
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	var versions struct{ EtcdCluster string }
	err = json.NewDecoder(response.Body).Decode(&versions)
	return versions.EtcdCluster, err
}
