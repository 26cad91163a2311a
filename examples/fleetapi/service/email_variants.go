package service

import (
	"errors"
	"net/http"
	"regexp"
	"slices"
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

// dottedIPattern matches the spellings of İ with a combining dot, such as its lower case in Unicode.
var dottedIPattern = regexp.MustCompile(`[iIıİ]\x{307}+`)

// composeDottedI returns email as the service stores it. table.FoldCase maps İ to i, so it tells İ from those spellings.
func composeDottedI(email string) string { return dottedIPattern.ReplaceAllString(email, "İ") }

// requireNoEmailVariant enforces what membersByFoldedEmail does not: its uniqueness until it is built, and that beside a stored combining dot.
func requireNoEmailVariant(tx *ledger.Tx, key memberKey, email string) error {
	switch _, err := findMemberByEmail(tx, email, key); {
	case err == nil:
		return newProblem(http.StatusConflict, "the email is taken")
	case errors.Is(err, ledger.ErrNotFound):
		return nil
	default:
		return err
	}
}

// findMemberByEmail returns a member other than ignored who has email in any letter case.
func findMemberByEmail(reader ledger.Reader, email string, ignored memberKey) (table.Record[memberKey, member], error) {
	composed := composeDottedI(email)
	// Versions up to 0.5 have stored an address as it was given.
	for _, spelling := range slices.Compact([]string{email, composed, strings.ReplaceAll(composed, "İ", "i\u0307")}) {
		record, err := membersByFoldedEmail.GetRecord(reader, spelling)
		if errors.Is(err, table.ErrIndexNotReady) {
			if record, err = membersByEmail.GetRecord(reader, spelling); errors.Is(err, ledger.ErrNotFound) {
				record, err = findEmailVariant(reader, "", foldEmail(spelling))
			}
		}
		if !errors.Is(err, ledger.ErrNotFound) && (err != nil || record.Key != ignored) {
			return record, err
		}
	}
	return table.Record[memberKey, member]{}, ledger.ErrNotFound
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
