package console_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/harbor-mutual/recant/internal/api/console"
	"github.com/harbor-mutual/recant/internal/base/slow"
)

func TestWhatIsSettledSaysSo(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.contested(2)
	s.signIn(b, "ann", "auditor", "operator", "resolver")
	id := s.rollBack(b, "bad")
	b.open("review?state=open&id=" + id)
	b.press("Resolve all 2")
	b.typeInto("reason", "checked by phone"+kb.Enter)
	b.see("Would resolve 2")
	dryRun := eval[string](b, "location.hash.slice(2)")
	s.write(1, func(int) object { return patch(policyKey(1), "desk", "", raw(`{"phone":7}`)) }) // so that it stays open
	b.press("Resolve 2")
	b.press("Resolve them")
	b.see("Resolved 1 by keep", "Back to the conflicts")

	b.open(dryRun)
	b.see("This has been run")
	b.lacks("Resolve 2…")
	b.open("conflict?key=" + policyKey(0) + "&id=" + id)
	b.see("Settled by ann", "Reason checked by phone", "Kept the value")
	b.inspect("conflict-settled")
}

// showCompleteAs has the page see another state, as real work on a few keys ends before it can be stopped.
func (b *tab) showCompleteAs(state string) {
	eval[bool](b, `window.realFetch ??= fetch;
		window.fetch = async (...args) => {
			const reply = await realFetch(...args);
			return new Response((await reply.text()).replace('"state":"complete"', '"state":"%s"'), reply);
		}; true`, state)
}

func TestStoppedWorkSaysWhatIsLeft(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.contested(1)
	s.write(1, func(int) object { return patch(policyKey(0), "desk", "", raw(`{"premium":3}`)) }) // so that it cannot merge
	s.signIn(b, "ann", "auditor", "operator", "resolver")
	id := s.rollBack(b, "bad")
	job := call[struct{ ID string }](s, "POST", "/v1/rollbacks/"+id+"/resolutions", object{"action": "merge"}).ID

	b.showCompleteAs("paused")
	b.open("conflict?key=" + policyKey(0) + "&id=" + id)
	b.see("This rollback is paused")
	if b.count(".choices button:enabled") > 0 {
		t.Error("a paused rollback offers a resolve")
	}
	b.showCompleteAs("cancelled")
	b.open("resolution?job=" + job + "&id=" + id)
	b.see("still has 1 open conflict")
	b.press("Review what is left")
	b.see(policyKey(0) + " edited open")
}

func TestALimitedTokenLandsOnItsOwnKeys(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.contested(4)
	grant := object{"subject": "ann", "roles": []string{"auditor", "reader"}, "prefixes": []string{"policy/"}}
	b.visit(console.SignInURL(s.url, call[struct{ Token string }](s, "POST", "/v1/tokens", grant).Token))
	b.see(policyKey(0), "Oldest first")
	b.paste("key", fmt.Sprintf("%s, %s, %s, %s", policyKey(0), policyKey(1), policyKey(2), policyKey(3)))
	b.press("Search")
	b.see("The list has 4 keys")
	b.open("records")
	b.see(policyKey(0), "Last changed")
}

func TestANarrowWindowShowsWhatMatters(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.badDay()
	s.signIn(b, "ann", "auditor", "operator", "reader", "resolver")
	id := s.rollBack(b, "2027-q1")
	for _, width := range []int64{1024, 1280} {
		b.do(chromedp.EmulateViewport(width, 700))
		for _, page := range [][3]string{
			{"record", "?key=" + policyKey(0), "This value may be wrong"}, {"records", "?prefix=policy/", "may be wrong"}, {"audit", "?actor=rate-fix-7", "2027-X"},
			{"rollbacks", "", id}, {"review", "?id=" + id, "The path back"},
		} {
			b.open(page[0] + page[1])
			b.see(page[2])
			b.inspect(fmt.Sprint(page[0], "-", width))
			if eval[bool](b, "[...document.querySelectorAll('.notice')].some((e) => e.getBoundingClientRect().top > 300)") {
				t.Errorf("%s at %d px: a warning is far down the page", page[0], width)
			}
			const cut = "[...document.querySelectorAll('.scroll, del, ins, .picker .mono')].filter((e) => e.scrollWidth > e.clientWidth).map((e) => e.textContent).join()"
			if text := eval[string](b, cut); text != "" {
				t.Errorf("%s at %d px cuts off %.80q", page[0], width, text)
			}
		}
	}
}
