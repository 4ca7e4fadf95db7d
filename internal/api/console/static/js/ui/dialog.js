import { sender } from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { problem } from './load.js';
import { button, form, submitButton } from './parts.js';

/**
 * Opens a modal dialog, and returns it. With a verb it is a form: act(fields, send) runs on submit, and the
 * dialog stays open, with what was typed, if that fails. Give it `send` if its attempts began elsewhere.
 */
export function dialog({ title, body, verb, act, wide, send = sender() }) {
  const trouble = h('div.region');
  const confirm = verb && submitButton(verb);
  const submit = async (fields) => {
    if (!verb || box.ariaBusy) return;
    box.ariaBusy = 'true';
    fill(trouble);
    try {
      await act(fields, send);
      box.close();
    } catch (error) {
      if (error.name !== 'AbortError') fill(trouble, problem(error));
    }
    box.ariaBusy = null;
  };
  const name = h('h2', title);
  const box = h('dialog', { class: wide && 'wide', 'aria-label': name.textContent, onclose: () => box.remove() },
    form('stack', submit, name, body, trouble, h('div.actions', button(verb ? 'Cancel' : 'Close', () => box.close()), confirm)));
  document.body.append(box);
  box.showModal();
  return box;
}
