package trial

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"circlestore/deploy/drill"
)

func TestALeakIsNoticedInAnyNotationAndAHashIsNot(t *testing.T) {
	entry, secret := drill.Value("an entry", 150), []byte("hunter2")
	for _, leak := range []string{
		"password=hunter2", fmt.Sprintf("%x", entry), base64.StdEncoding.EncodeToString(entry),
		strings.ReplaceAll(fmt.Sprint(entry), " ", ", "), fmt.Sprintf("%+q", entry),
	} {
		if findLeak("relay-1", []byte("INFO "+leak+"\n"), secret) == nil {
			t.Errorf("not noticed: %s", leak)
		}
	}
	must(t, findLeak("relay-1", fmt.Appendf(nil, "INFO store opened head=41 link=%x\n", entry[:32]), secret))
}
