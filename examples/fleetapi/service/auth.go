package service

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// Role is what a token permits.
type Role string

const (
	// RoleOperator creates orgs, issues their tokens and finds members across orgs.
	RoleOperator Role = "operator"
	// RoleAdmin manages one org.
	RoleAdmin Role = "admin"
	// RoleAgent polls the configs of one org.
	RoleAgent Role = "agent"
)

const (
	minSecretSize = 32
	tokenLifetime = 24 * time.Hour
)

type tokenClaims struct {
	jwt.RegisteredClaims
	Role Role   `json:"role"`
	Org  string `json:"org,omitempty"`
	// OrgCreatedAt is the orgRecord.CreatedAt of Org.
	OrgCreatedAt *int64 `json:"org_created_at,omitempty"`
}

// Authenticator issues and verifies signed tokens.
type Authenticator struct{ secret []byte }

// NewAuthenticator returns an Authenticator. All instances need the same secret.
func NewAuthenticator(secret string) (*Authenticator, error) {
	if len(secret) < minSecretSize {
		return nil, fmt.Errorf("the secret has %d bytes, expected at least %d", len(secret), minSecretSize)
	}
	return &Authenticator{[]byte(secret)}, nil
}

// IssueToken returns a token that is valid for 24 hours. orgID is empty for RoleOperator.
func (a *Authenticator) IssueToken(role Role, orgID, subject string) (string, error) {
	return a.signToken(tokenClaims{Role: role, Org: orgID}, subject)
}

func (a *Authenticator) signToken(claims tokenClaims, subject string) (string, error) {
	claims.Subject, claims.ExpiresAt = subject, jwt.NewNumericDate(time.Now().Add(tokenLifetime))
	return jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(a.secret)
}

// authorizeRequest requires one of roles. Only an operator may name another org than its own.
func (a *Authenticator) authorizeRequest(request *http.Request, roles []Role) (claims tokenClaims, err error) {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	_, err = jwt.ParseWithClaims(strings.TrimSpace(token), &claims, func(*jwt.Token) (any, error) { return a.secret, nil },
		jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Name}), jwt.WithExpirationRequired())
	switch {
	case err != nil || !strings.EqualFold(scheme, "Bearer"):
		return claims, newProblem(http.StatusUnauthorized, "the bearer token is missing, invalid or expired")
	case !slices.Contains(roles, claims.Role):
		return claims, newProblem(http.StatusForbidden, "the token has role %q, expected one of %q", claims.Role, roles)
	case claims.Role != RoleOperator && claims.Org != request.PathValue("org"):
		return claims, newProblem(http.StatusForbidden, "the token belongs to another org")
	}
	return claims, nil
}
