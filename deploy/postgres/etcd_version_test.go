package postgres

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestPatroniWaitsUntilEtcdHasDecidedItsVersionButNotForADeadMember(t *testing.T) {
	var asked atomic.Int32
	member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		version := "not_decided"
		if asked.Add(1) >= 3 {
			version = "3.7.0"
		}
		fmt.Fprintf(w, `{"etcdserver": "3.7.0", "etcdcluster": %q}`, version)
	}))
	defer member.Close()
	dead := httptest.NewServer(nil)
	dead.Close()
	if err := awaitEtcdVersion(t.Context(), &http.Transport{}, []string{dead.URL, member.URL}); err != nil || asked.Load() != 3 {
		t.Fatalf("it went on after %d answers: %v", asked.Load(), err)
	}
}
