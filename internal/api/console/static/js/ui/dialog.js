import { sender } from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { problem } from './load.js';
import { button, form, submitButton } from './parts.js';

/**
 * Opens a modal dialog, and returns it. With a verb it is a form: act(fields, send) runs on submit, and the
 * dialog stays open until its outcome is known, and with what was typed if it fails. Give it `send` if its attempts began elsewhere.
 */
export function dialog({ title, body, verb, act, wide, send = sender() }) {
  const trouble = h('div.region');
  const confirm = verb && submitButton(verb);
  const dismiss = button(verb ? 'Cancel' : 'Close', () => box.close());
  // A request that has been sent cannot be called back.
  const setBusy = (busy) => {
    box.ariaBusy = busy ? 'true' : null;
    dismiss.disabled = busy;
  };
  const holdOpen = (event) => box.ariaBusy && event.preventDefault();
  const onkeydown = (event) => event.key === 'Escape' && holdOpen(event); // a browser lets only the first `cancel` be prevented
  const submit = async (fields) => {
    if (!verb || box.ariaBusy) return;
    setBusy(true);
    fill(trouble);
    try {
      await act(fields, send);
      box.close();
    } catch (error) {
      if (error.name !== 'AbortError') fill(trouble, problem(error));
    }
    setBusy(false);
  };
  const name = h('h2', title);
  const box = h('dialog', { class: wide && 'wide', 'aria-label': name.textContent, onkeydown, oncancel: holdOpen, onclose: () => box.remove() },
    form('stack', submit, name, body, trouble, h('div.actions', dismiss, confirm)));
  document.body.append(box);
  box.showModal();
  return box;
}
