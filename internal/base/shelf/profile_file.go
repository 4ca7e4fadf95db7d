package shelf

import (
	"fmt"
	"regexp"
	"strings"
)

var (
	headingLine     = regexp.MustCompile(`^\[\s*([^\[\]]*?)\s*\]\s*(?:[#;].*)?$`)
	settingLine     = regexp.MustCompile(`^([\w.-]+)\s*[=:](.*)$`)
	quotedOrComment = regexp.MustCompile(`"[^"]*"|'[^']*'|[ \t][#;].*`)
)

// parseProfiles returns each profile's settings. Its error quotes nothing, as any line may be a secret.
//
// AWS's library passes over a line that it cannot read, so a mistyped heading gives its keys to the profile above.
func parseProfiles(text string) (map[string]map[string]string, error) {
	profiles := map[string]map[string]string{}
	var settings map[string]string
	parentIndent := -1 // that of a setting with no value, under which others may be nested
	for i, raw := range strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n") {
		line, indent := strings.TrimSpace(raw), len(raw)-len(strings.TrimLeft(raw, " \t"))
		heading, setting := headingLine.FindStringSubmatch(line), settingLine.FindStringSubmatch(line)
		switch {
		case line == "" || line[0] == '#' || line[0] == ';':
		case heading != nil:
			name := strings.Join(strings.Fields(heading[1]), " ")
			if profiles[name] == nil {
				profiles[name] = map[string]string{}
			}
			settings, parentIndent = profiles[name], -1
		case setting == nil:
			return nil, fmt.Errorf(`line %d is neither "[profile]" nor "name = value"`, i+1)
		case settings == nil, parentIndent >= 0 && indent > parentIndent:
		default:
			value := strings.TrimSpace(quotedOrComment.ReplaceAllStringFunc(setting[2], dropComment))
			if settings[strings.ToLower(setting[1])], parentIndent = value, -1; value == "" {
				parentIndent = indent
			}
		}
	}
	return profiles, nil
}

func dropComment(match string) string {
	if match[0] == '"' || match[0] == '\'' {
		return match
	}
	return ""
}

func unquoted(value string) string {
	if n := len(value); n >= 2 && value[0] == value[n-1] && (value[0] == '"' || value[0] == '\'') {
		return value[1 : n-1]
	}
	return value
}
