# A provider's users keep their names

History, revocations, suspensions and the rule of two operators all know a user by subject. Seven bugs came from letting `subject_prefix` or
`subject_claim` change, since each of those had to follow the user to the new name, and a new claim gives no way from one name to the other.

| Option | Result |
| --- | --- |
| Keep checking each rename | Every later feature that names an actor would need a case too |
| Allow a change until the first user has acted | Not built. Nothing records a sign-in, and a revocation can come before one |
| Allow a change along with a new issuer | Not built. Changing the issuer and back would be a rename |
| Fix both once they are set | Chosen |

The checks for a new claim and for a prefix that extends the old one are gone. Two things had to stay. Settings from release 0.1.0 have no prefix, which is unsafe,
so they can still get their first. And a policy from 0.2.0 may list former names, which revocations and the rule of two operators still follow.

The cost is that a wrong claim in the first settings cannot be corrected, [unless users can edit it](bugs/editable-subject-claim-is-accepted.md), nor can a later provider use another. A restore keeps the names too.
