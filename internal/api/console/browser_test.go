package console_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

var screenshots = flag.String("screenshots", "", "save a picture of each page in this `folder`")

// tab is a headless browser that is driven by the keyboard alone.
type tab struct {
	t         testing.TB
	ctx       context.Context
	downloads string
	// patience is how long a page may take to show something, on a busy machine.
	patience time.Duration
}

// findBrowser skips the test if there is none.
func findBrowser(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("it needs a browser")
	}
	names := []string{"chromium", "chromium-browser", "google-chrome"}
	found := slices.IndexFunc(names, func(name string) bool { _, err := exec.LookPath(name); return err == nil })
	if found < 0 {
		t.Skipf("none of %v is on PATH", names)
	}
	return names[found]
}

// newTab starts a browser. The test fails if a script throws, or if the browser blocks anything under
// the Content-Security-Policy.
func newTab(t testing.TB, flags ...chromedp.ExecAllocatorOption) *tab {
	t.Helper()
	// The defaults turn background networking off, and the sandbox only for root.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(findBrowser(t)), chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true))
	options = append(options, flags...)
	b := &tab{t: t, downloads: t.TempDir(), patience: 30 * time.Second}
	allocator, stop := chromedp.NewExecAllocator(context.Background(), options...)
	b.ctx, _ = chromedp.NewContext(allocator)
	messages, drained := chromedp.Console(b.ctx), make(chan struct{})
	go func() {
		defer close(drained)
		for message, err := range messages {
			// The network logs each reply with an error status, which some flows ask for.
			if err == nil && message.Source != "network" && (message.Type == chromedp.ConsoleError || message.Type == chromedp.ConsoleException) {
				t.Errorf("the browser reports: %s (%s:%d)", message.Text, message.URL, message.Line+1)
			}
		}
	}()
	t.Cleanup(func() {
		stop()
		<-drained
	})
	b.do(chromedp.EmulateViewport(1360, 860))
	_, err := chromedp.CallBrowser(b.ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: b.downloads})
	check(t, err)
	return b
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (b *tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	check(b.t, chromedp.Do(b.ctx, steps...))
}

// eval awaits a script, which is formatted as by fmt. For the strings used here, %q is a JavaScript literal.
func eval[T any](b *tab, script string, args ...any) T {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](fmt.Sprintf(script, args...), chromedp.EvalAwaitPromise))
	check(b.t, err)
	return value
}

// visit loads a page afresh, even if only its fragment differs from the last one's.
func (b *tab) visit(url string) {
	b.t.Helper()
	b.do(chromedp.Navigate("about:blank"), chromedp.Navigate(url))
}

// open goes to a page of the console, given as its name and query, and returns once that is drawn.
func (b *tab) open(page string) {
	b.t.Helper()
	eval[bool](b, "history.pushState(null, '', %q), dispatchEvent(new HashChangeEvent('hashchange'))", "#/"+page)
}

// text is what the page shows, with each run of white space as one space.
func (b *tab) text() string {
	return strings.Join(strings.Fields(eval[string](b, "document.body.innerText")), " ")
}

func (b *tab) await(what string, done func() bool) {
	b.t.Helper()
	for began := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > b.patience {
			b.t.Fatalf("waited in vain for %s; the page shows: %.3000s", what, b.text())
		}
	}
}

// see waits until the page shows each text.
func (b *tab) see(texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.await(fmt.Sprintf("%q", text), func() bool { return strings.Contains(b.text(), text) })
	}
}

// lacks checks that the page shows none of the texts now.
func (b *tab) lacks(texts ...string) {
	b.t.Helper()
	shown := b.text()
	for _, text := range texts {
		if strings.Contains(shown, text) {
			b.t.Errorf("the page shows %q: %.3000s", text, shown)
		}
	}
}

func (b *tab) count(selector string) int {
	return eval[int](b, "document.querySelectorAll(%q).length", selector)
}

// keys types as a keyboard does, with the text in the key-down event. chromedp.KeyEvent sends the text
// apart, so it would be typed even after a shortcut had taken the key.
func (b *tab) keys(keys string) {
	b.t.Helper()
	for _, key := range keys {
		events := kb.Encode(key)
		down, up := events[0], events[len(events)-1]
		down.Text = events[1].Text
		for _, event := range []*input.DispatchKeyEventParams{down, up} {
			_, err := chromedp.Call(b.ctx, input.DispatchKeyEvent, *event)
			check(b.t, err)
		}
	}
}

// tabTo presses Tab until the focus is on a field with this name, or a control whose text begins with it.
func (b *tab) tabTo(name string) {
	b.t.Helper()
	const matches = `((e) => e.name === %[1]q || e.matches('a, button:enabled') && e.textContent.startsWith(%[1]q))`
	b.await("the control "+name, func() bool { return eval[bool](b, `[...document.querySelectorAll('*')].some`+matches, name) })
	for range 500 {
		if eval[bool](b, matches+`(document.activeElement)`, name) {
			return
		}
		b.keys(kb.Tab)
	}
	b.t.Fatalf("Tab does not reach %q", name)
}

func (b *tab) press(name string) {
	b.t.Helper()
	b.tabTo(name)
	b.keys(kb.Enter)
}

func (b *tab) typeInto(name, text string) {
	b.t.Helper()
	b.tabTo(name)
	eval[bool](b, "document.activeElement.select(), true")
	b.keys(kb.Backspace + text)
}

// paste puts text into a field all at once, with its line breaks.
func (b *tab) paste(name, text string) {
	b.t.Helper()
	b.typeInto(name, "")
	_, err := chromedp.Call(b.ctx, input.InsertText, input.InsertTextParams{Text: text})
	check(b.t, err)
}

func (b *tab) choose(content []byte) {
	b.t.Helper()
	b.chooseAt("Keys from a file", content)
}

// chooseAt gives the page's file picker a file.
func (b *tab) chooseAt(control string, content []byte) {
	b.t.Helper()
	name := filepath.Join(b.t.TempDir(), "list.txt")
	check(b.t, os.WriteFile(name, content, 0o600))
	b.tabTo(control)
	b.do(chromedp.SetUploadFiles("input[type=file]", []string{name}))
}

// download waits for a saved file whose name ends in suffix, and takes it away. The browser first takes
// the name with an empty file, and then renames the whole download over it.
func (b *tab) download(suffix string) (content []byte) {
	b.t.Helper()
	b.await("a download of *"+suffix, func() bool {
		if files, _ := filepath.Glob(filepath.Join(b.downloads, "*"+suffix)); len(files) > 0 {
			content, _ = os.ReadFile(files[0]) // the name may be free again for a moment
			if len(content) > 0 {
				check(b.t, os.Remove(files[0]))
			}
		}
		return len(content) > 0
	})
	return content
}

// inspect waits for the page to settle, checks what holds for every page, and saves a picture if asked to.
func (b *tab) inspect(name string) {
	b.t.Helper()
	b.await("the page to load", func() bool { return b.count(".loading, [aria-busy]") == 0 })
	if b.count("body script, body b, body img:not([src='icon.svg'])") > 0 {
		b.t.Errorf("%s: a user's text became markup", name)
	}
	if eval[bool](b, "document.documentElement.scrollWidth > innerWidth") {
		b.t.Errorf("%s: the page is wider than the window", name)
	}
	const unexplained = `[...document.querySelectorAll('button:disabled')].filter((e) => !e.ariaDescription || !e.parentElement.innerText.includes(e.ariaDescription))`
	if buttons := eval[string](b, unexplained+".map((e) => e.textContent).join()"); buttons != "" {
		b.t.Errorf("%s: no reason is written beside the disabled buttons %s", name, buttons)
	}
	for _, slip := range []string{"undefined", "NaN", "[object "} {
		if strings.Contains(b.text(), slip) {
			b.t.Errorf("%s: the page shows %q", name, slip)
		}
	}
	if *screenshots != "" {
		picture, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
		check(b.t, err)
		check(b.t, os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o644))
	}
}
