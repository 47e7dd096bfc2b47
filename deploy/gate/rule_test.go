package gate

import "testing"

// Every mix of states and logs: whoever may start cold, the two that then run include the best log.
func TestNoColdStartLeavesTheBestLogOutOfTheFirstPair(t *testing.T) {
	var reports []Report
	for _, state := range []State{Unreachable, Inspecting, Waiting, CatchingUp, Serving} {
		for _, position := range []Position{{}, {2, 9}, {3, 5}, {3, 6}} {
			reports = append(reports, Report{State: state, Replication: Replication{Position: position}})
		}
	}
	for _, a := range reports {
		for _, b := range reports {
			for _, c := range reports {
				a.Name, b.Name, c.Name = "a", "b", "c"
				checkColdStart(t, []Report{a, b, c})
			}
		}
	}
}

func checkColdStart(t *testing.T, nodes []Report) {
	var starting, held []Report
	running, silent, usable := 0, 0, 0
	for i, node := range nodes {
		switch {
		case node.State.IsRunning():
			running++
		case node.State != Waiting:
			silent++
		case obstacleToColdStart(node, []Report{nodes[(i+1)%3], nodes[(i+2)%3]}) == "":
			starting = append(starting, node)
		default:
			held = append(held, node)
		}
		if node.State == Waiting && !node.Position.IsBlank() {
			usable++
		}
	}
	want := 0
	if silent == 0 && running < 2 && usable > 0 {
		want = 1
	}
	if len(starting) != want {
		t.Fatalf("%d start, want %d, among %+v", len(starting), want, nodes)
	}
	for _, other := range held {
		if want == 1 && other.Position.Compare(starting[0].Position) > 0 {
			t.Fatalf("%s starts before a better log, among %+v", starting[0].Name, nodes)
		}
	}
}

func TestALaterTermBeatsALongerLog(t *testing.T) {
	if (Position{Term: 3, Index: 5}).Compare(Position{Term: 2, Index: 9}) <= 0 {
		t.Fatal("the longer log won")
	}
}
