package httpapi

// Routes returns each route as "METHOD pattern".
func Routes() (routes []string) {
	for _, r := range New(nil, nil).(*handler).routes {
		routes = append(routes, r.method+" "+r.pattern)
	}
	return routes
}
