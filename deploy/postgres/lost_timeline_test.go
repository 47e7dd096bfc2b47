package postgres

import "testing"

func TestATimelineDescendsOnlyFromOneThatForkedWhereItsHistorySays(t *testing.T) {
	const second, otherSecond = "1\t0/50\tno reason\n", "1\t0/90\tno reason\n"
	for name, c := range map[string]struct {
		history  string
		timeline uint64
		descends bool
	}{
		"the same":                        {second, 2, true},
		"its child":                       {second + "\n2\t0/99\tno reason\n", 3, true},
		"another of that number":          {otherSecond, 2, false},
		"the child of another":            {otherSecond + "\n2\t0/99\tno reason\n", 3, false},
		"one that has skipped its number": {second, 3, false},
	} {
		if descends(c.history, c.timeline, second, 2) != c.descends {
			t.Errorf("%s: descends should be %v", name, c.descends)
		}
	}
}
