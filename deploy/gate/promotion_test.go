package gate

import "testing"

func TestAnUnconfirmedPromotionIsGivenUpOnlyIfTheOtherTwoMayHaveGoneOn(t *testing.T) {
	at := func(term, index uint64) Report {
		return Report{Name: "peer", Replication: Replication{Position: Position{term, index}}}
	}
	promoted := func(fork uint64) Report {
		report := at(2, fork+5)
		report.PromotedAt = Position{1, fork}
		return report
	}
	for name, c := range map[string]struct {
		first, second Report
		superseded    bool
	}{
		"only the old primary is past the fork":   {at(1, 90), at(1, 50), false},
		"both went on with the old timeline":      {at(1, 90), at(1, 60), true},
		"one has this node's timeline":            {at(1, 90), at(2, 52), false},
		"both have a timeline of the same number": {at(2, 90), at(2, 80), true},
		"one is empty":                       {at(1, 90), at(0, 0), false},
		"one was promoted too, further on":   {promoted(70), at(1, 70), true},
		"one was promoted too, further back": {promoted(40), at(1, 40), false},
	} {
		if IsSuperseded(promoted(50), []Report{c.first, c.second}) != c.superseded ||
			IsSuperseded(promoted(50), []Report{c.second, c.first}) != c.superseded {
			t.Errorf("%s: superseded should be %v", name, c.superseded)
		}
		if IsSuperseded(at(2, 55), []Report{c.first, c.second}) {
			t.Errorf("%s: a confirmed promotion was given up", name)
		}
	}
}
