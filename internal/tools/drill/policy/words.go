package policy

import "strings"

// The number and length of the words set how well records and edits compress.
var (
	vocabulary = strings.Fields(`broker phoned after storm estimate gutter surveyor premium credited balance
		due second vehicle river risk appeal letter offer posted checked cellar sensor tenant updated
		receipt returned reduced tax wind repair`)
	lines      = strings.Fields("motor buildings contents liability travel livestock workplace")
	standings  = strings.Fields("in-force expired quoted extended withdrawn under-appeal")
	regions    = strings.Fields("AZ NV UT VT NH RI PA MI MN TN NC VA")
	givenNames = strings.Fields("Anika Bruno Chloe Darius Elif Femi Greta Hiro Imran Joanna Kofi Lucia Mateo Nadia Owen Petra")
	syllables  = strings.Fields("al bro cas dun eld far gil hol ing jor kel lam mer nor ost pem quin ros stan wick")
)

// longestWord bounds how far prose can overrun before it is cut to length.
const longestWord = 12
