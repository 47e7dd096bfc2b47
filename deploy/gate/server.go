package gate

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"circlestore/deploy/topology"
)

// Order is an operator's word, which a gate takes on trust. It is never written to disk, where an old
// copy could bring it back.
type Order string

const (
	// Found lets a node with an empty disk start a new cluster.
	Found Order = "found"
	// Override lets a waiting node start although its disk may lack acknowledged writes.
	Override Order = "override"
	// Alone lets a running PostgreSQL node become primary with no second node to compare logs with.
	Alone Order = "alone"
)

// aloneFor bounds an Alone order, so that it cannot excuse some later promotion.
const aloneFor = 2 * time.Minute

// Questioner is an Engine that answers questions of its own from the other nodes.
type Questioner interface {
	Questions() map[string]Handler
}

// Handler answers a request with a value to send as JSON.
type Handler func(*http.Request) (any, error)

func gatePort(node topology.Node) topology.Port {
	if node.Kind == topology.Etcd {
		return topology.EtcdGate
	}
	return topology.PostgresGate
}

func (g *Gate) serve() (*http.Server, error) {
	listener, err := tls.Listen("tcp", g.self.ListenAddress(gatePort(g.self)), g.identity.RenewingTLS())
	if err != nil {
		return nil, err
	}
	peers, operator := g.identity.Names(g.self.Kind), []string{topology.Operator}
	mux := http.NewServeMux()
	mux.Handle("GET /report", onlyFor(slices.Concat(peers, operator), g.answerReport))
	mux.Handle("POST /vouch", onlyFor(peers, g.answerVouch))
	mux.Handle("POST /history", onlyFor(peers, g.answerBeginHistory))
	mux.Handle("POST /order/{order}", onlyFor(operator, g.answerOrder))
	if questioner, ok := g.engine.(Questioner); ok {
		for pattern, handler := range questioner.Questions() {
			mux.Handle(pattern, onlyFor(peers, handler))
		}
	}
	server := &http.Server{
		Handler: mux, ReadHeaderTimeout: 10 * time.Second,
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	go server.Serve(listener)
	return server, nil
}

func onlyFor(callers []string, handler Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if caller := r.TLS.PeerCertificates[0].Subject.CommonName; !slices.Contains(callers, caller) {
			http.Error(w, caller+" may not ask this", http.StatusForbidden)
		} else if answer, err := handler(r); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		} else {
			_ = json.NewEncoder(w).Encode(answer)
		}
	}
}

func (g *Gate) answerReport(r *http.Request) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), reportTimeout/2)
	defer cancel()
	return g.Report(ctx), nil
}

func (g *Gate) answerVouch(r *http.Request) (any, error) {
	var newcomer Report
	if err := json.NewDecoder(r.Body).Decode(&newcomer); err != nil {
		return nil, err
	}
	if !g.Report(r.Context()).Leads() {
		return nil, errors.New("this node does not lead")
	}
	return nil, g.engine.Vouch(r.Context(), newcomer)
}

func (g *Gate) answerOrder(r *http.Request) (any, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	order, waiting := Order(r.PathValue("order")), g.report.State == Waiting
	switch {
	case order == Found && waiting && g.report.Position.IsBlank():
		var history History
		if err := json.NewDecoder(r.Body).Decode(&history); err != nil {
			return nil, fmt.Errorf("the order names no history, so it may be an earlier version's: %w", err)
		}
		if err := g.enterHistory(history); err != nil {
			return nil, err
		}
		g.order = order
	case order == Override && g.isAbandoned:
		return nil, errors.New("this disk is from before the cluster was founded or rebuilt: start the node on an empty folder")
	case order == Override && waiting:
		g.order = order
	case order == Alone && (g.report.State.IsRunning() || g.withholdsLog.Load()):
		g.aloneUntil = time.Now().Add(aloneFor)
	default:
		return nil, fmt.Errorf("%q does not apply to a node that is %s at %s", order, g.report.State, g.report.Position)
	}
	return nil, nil
}
