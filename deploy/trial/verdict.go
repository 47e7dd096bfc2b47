package trial

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

const historyFile, reportFile = "history.json", "report.json"

// Result is a trial's figures. Those of time are the lab's, which are the text "inf" if something never happened.
type Result struct {
	Scenario string `json:"scenario"`
	Leaders  string `json:"leaders"`
	// Saved counts the acknowledged writes and membership changes, and Lost those that are not in the log.
	Saved int `json:"saved"`
	Lost  int `json:"lost"`
	// RelayPeakMB is known only where the relays run.
	RelayPeakMB uint64 `json:"relay_peak_mb,omitempty"`
	report
}

type report struct {
	Violations    int             `json:"violations"`
	Broken        json.RawMessage `json:"broken,omitempty"`
	SavingStall   any             `json:"longest_saving_stall_ms"`
	DeliveryStall any             `json:"longest_delivery_stall_ms"`
	SavedAfter    struct {
		P50 any `json:"p50"`
		P99 any `json:"p99"`
	} `json:"saved_ms"`
}

// history is the part of the lab's record that a trial judges for itself. Times are microseconds.
type history struct {
	Log     []struct{ Name name }
	Devices []struct {
		Number uint32
		Sent   []struct {
			ID    uint64
			Made  int64
			Saved *int64
		}
		// Only a device that runs the real library has one.
		Database *struct{}
	}
}

type name struct {
	Device uint32
	ID     uint64
}

// Judge has the log read back, and fails unless the history keeps every promise and fits the scenario's marks.
func (t *Trial) Judge(fleet *Fleet) (Result, error) {
	result := Result{Scenario: t.Name, Leaders: t.Leaders(), RelayPeakMB: t.RelayPeakMB()}
	if err := fleet.finish(); err != nil {
		return result, err
	}
	var record history
	if err := errors.Join(readJSON(fleet.Dir, reportFile, &result.report), readJSON(fleet.Dir, historyFile, &record)); err != nil {
		return result, err
	}
	result.Saved, result.Lost = record.count()
	switch {
	case t.IsControl && result.Lost == result.Saved:
		return result, errors.New("none of the control's writes was read back, so its count proves nothing")
	case t.IsControl && (result.Lost == 0 || result.Violations < result.Lost):
		return result, errors.New("the control's loss was not noticed, so the other trials prove nothing")
	case t.IsControl:
		result.Broken = nil
		return result, nil
	case result.Violations > 0 || result.Lost > 0:
		return result, fmt.Errorf("promises were broken: %s", result.Broken)
	case result.Saved == 0:
		return result, errors.New("nothing was saved")
	}
	return result, t.judgeMarks(record, fleet.zero)
}

func (t *Trial) judgeMarks(record history, zero time.Time) error {
	between := func(from, to mark) (committed, saved int) {
		return record.between(t.marks[from].Sub(zero).Microseconds(), t.marks[to].Sub(zero).Microseconds())
	}
	if _, marked := t.marks[quorumLost]; marked {
		if committed, saved := between(quorumLost, quorumReturns); committed == 0 || saved > 0 {
			return fmt.Errorf("with no quorum, apps committed %d writes, and %d were called saved", committed, saved)
		}
	}
	if _, marked := t.marks[archiveLost]; marked {
		_, before := between(archiveLost, boundReached)
		if _, after := between(boundReached, archiveReturns); before == 0 || after > 0 {
			return fmt.Errorf("with no archive, %d writes were saved before the bound, and %d after it", before, after)
		}
	}
	return nil
}

func (h history) count() (saved, lost int) {
	kept := map[name]bool{}
	for _, entry := range h.Log {
		kept[entry.Name] = true
	}
	for _, device := range h.Devices {
		for _, sent := range device.Sent {
			if sent.Saved != nil {
				saved++
				if !kept[name{device.Number, sent.ID}] {
					lost++
				}
			}
		}
	}
	return saved, lost
}

// between counts, of the writes made in a span, those that the library committed and those saved within it.
func (h history) between(from, to int64) (committed, saved int) {
	for _, device := range h.Devices {
		for _, sent := range device.Sent {
			if sent.Made < from || sent.Made > to {
				continue
			}
			if device.Database != nil {
				committed++
			}
			if sent.Saved != nil && *sent.Saved <= to {
				saved++
			}
		}
	}
	return committed, saved
}

func readJSON(dir, file string, into any) error {
	content, err := os.ReadFile(filepath.Join(dir, file))
	if err != nil {
		return err
	}
	return json.Unmarshal(content, into)
}
