package trial

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"regexp"
)

// spelledOutBytes matches a key, an entry or a wrap in the usual notations. A hash in hexadecimal is just too short.
var spelledOutBytes = regexp.MustCompile(`PRIVATE KEY|[A-Za-z0-9+]{65}|(\d{1,3}, ){33}|(\\x[0-9a-f]{2}){4}`)

// JudgeLogs fails if any log of this participant's nodes holds a secret of the cluster's, or what may be ciphertext.
func (t *Trial) JudgeLogs() error {
	password, passwordErr := t.operator.Password()
	token, tokenErr := os.ReadFile(t.operator.TokenFile())
	err := errors.Join(passwordErr, tokenErr)
	for _, machine := range t.machines {
		for _, node := range machine.own(t.operator.AllNodes()) {
			log, readErr := os.ReadFile(machine.LogFile(node))
			err = errors.Join(err, readErr, findLeak(node.Name, log, []byte(password), token))
		}
	}
	return err
}

func findLeak(node string, log []byte, secrets ...[]byte) error {
	for _, secret := range secrets {
		if bytes.Contains(log, secret) {
			return fmt.Errorf("%s logged a secret", node)
		}
	}
	if leak := spelledOutBytes.Find(log); leak != nil {
		return fmt.Errorf("%s logged %s", node, leak)
	}
	return nil
}
