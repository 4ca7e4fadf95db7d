// Package console serves the web console: static files, embedded in the binary as they are written.
//
// The files hold no data and need no token. The pages call the public HTTP API with their user's
// token, so the console can do nothing that its user could not do with curl.
package console

import (
	"embed"
	"net/http"
	"net/url"
	"strings"
)

// Path is where the console is mounted.
const Path = "/console/"

// policy allows only the node's own files and API. Trusted Types with no policy make the browser
// refuse every call that parses a string as markup or script, so a record cannot become either.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var files embed.FS

// Serves reports whether a request is for the console, or for an address that leads to it.
func Serves(r *http.Request) bool {
	reads := r.Method == http.MethodGet || r.Method == http.MethodHead
	return reads && (r.URL.Path == "/" || r.URL.Path+"/" == Path || strings.HasPrefix(r.URL.Path, Path))
}

// Serve answers a request for a path under Path, and redirects any other to Path.
func Serve(w http.ResponseWriter, r *http.Request) {
	name, inside := strings.CutPrefix(r.URL.Path, Path)
	if !inside {
		http.Redirect(w, r, Path, http.StatusFound)
		return
	}
	header := w.Header()
	header.Set("Content-Security-Policy", policy)
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-cache") // so that an upgrade never mixes old modules with new
	http.ServeFileFS(w, r, files, strings.TrimSuffix("static/"+name, "/"))
}

// SignInURL returns the address that opens the console of the node at baseURL and signs in. The
// token is in the fragment, which a browser never sends.
func SignInURL(baseURL, token string) string { return baseURL + Path + "#token=" + token }

// RollbackURL is a SignInURL that goes on to one rollback's page.
func RollbackURL(baseURL, token, id string) string {
	return SignInURL(baseURL, token) + "/rollback?id=" + url.QueryEscape(id)
}
