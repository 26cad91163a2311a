package service

import (
	"errors"
	"net/http"
	"strings"
	"sync"
	"unicode"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// letterVariant is a letter that normalizeEmail keeps and foldEmail replaces, such as ß.
type letterVariant struct {
	letter rune
	folded string
}

var listLetterVariants = sync.OnceValue(func() (variants []letterVariant) {
	for letter := range rune(unicode.MaxRune) {
		if !unicode.In(letter, unicode.Ll, unicode.Other_Lowercase) {
			continue
		}
		if folded := foldEmail(string(letter)); folded != string(letter) {
			variants = append(variants, letterVariant{letter, folded})
		}
	}
	return variants
})

// requireNoEmailVariant enforces the uniqueness of membersByFoldedEmail until that index is built.
func requireNoEmailVariant(tx *ledger.Tx, email string) error {
	_, err := membersByFoldedEmail.GetRecord(tx, email)
	if errors.Is(err, table.ErrIndexNotReady) {
		if _, err = findEmailVariant(tx, "", foldEmail(email)); err == nil {
			return newProblem(http.StatusConflict, "the email is taken")
		}
	}
	if errors.Is(err, ledger.ErrNotFound) {
		return nil
	}
	return err
}

// findEmailVariant searches membersByEmail for an address that starts with prefix, and whose remainder folds to
// foldedSuffix. It follows only the variants with which a stored address starts, because their count is exponential.
func findEmailVariant(reader ledger.Reader, prefix, foldedSuffix string) (record table.Record[memberKey, member], err error) {
	for offset := range foldedSuffix {
		for _, variant := range listLetterVariants() {
			if !strings.HasPrefix(foldedSuffix[offset:], variant.folded) {
				continue
			}
			start := prefix + foldedSuffix[:offset] + string(variant.letter)
			records, err := membersByEmail.GetRange(reader, table.Query{Prefix: tuple.Tuple{tuple.TextPrefix(start)}, Limit: 1})
			if err != nil {
				return record, err
			}
			if len(records) == 0 {
				continue
			}
			if found, err := findEmailVariant(reader, start, foldedSuffix[offset+len(variant.folded):]); !errors.Is(err, ledger.ErrNotFound) {
				return found, err
			}
		}
	}
	return membersByEmail.GetRecord(reader, prefix+foldedSuffix)
}
