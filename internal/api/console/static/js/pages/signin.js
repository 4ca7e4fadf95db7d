import { checkToken } from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { agreesIn, claims, signIn, signOut } from '../lib/session.js';
import { reword } from '../lib/wording.js';
import { button, field, form, notice, submitButton } from '../ui/parts.js';

const refusal = (reason) => notice('bad', 'Not signed in', h('p', reword(reason)));

/** A form that gives a token to take(jwt), and shows what that throws. */
function tokenForm(style, reason, take, ...footer) {
  const trouble = h('div.region', reason && refusal(reason));
  const submit = async (fields) => {
    const jwt = fields.token.trim().replace(/^Bearer +/i, '');
    try {
      if (!claims(jwt)) throw new Error('That is not a token. A token is one line, in three parts with dots between them.');
      await take(jwt);
    } catch (error) {
      fill(trouble, refusal(error.message));
    }
  };
  return form(style, submit,
    h('h1.brand', h('img', { src: 'icon.svg', alt: '' }), 'Sign in to Recant'),
    trouble,
    field('Token', 'token', '', { type: 'password', required: true }),
    submitButton('Sign in'),
    footer);
}

/** Asks for a token. The next page's first call shows whether the cluster accepts it. */
export function signInPage(reason, onSignedIn) {
  const take = (jwt) => {
    signIn(jwt);
    onSignedIn();
  };
  return h('main.signin', tokenForm('card stack', reason, take,
    h('p.muted', 'An operator issues tokens with ', h('code', 'recant token issue'), '. A local cluster has one in its ', h('code', 'cluster.json'),
      '. This tab forgets it when it closes.')));
}

/**
 * Asks for a token in place of one that was refused. The page waits, hidden, with all that was typed into it.
 * It comes back only for the same subject, and is drawn again by redraw() if the new token allows something else.
 */
export function signInAgain(reason, redraw) {
  if (document.querySelector('dialog.again')) return;
  const take = async (jwt) => {
    await checkToken(jwt);
    if (!box.isConnected) return;
    const sameSubject = agreesIn(jwt, 'iss', 'sub');
    const sameGrant = sameSubject && agreesIn(jwt, 'roles', 'prefixes');
    if (!sameSubject) signOut();
    signIn(jwt);
    if (!sameGrant) return redraw();
    box.close();
    box.remove();
  };
  const box = h('dialog.again', {
    'aria-label': 'Sign in to Recant',
    onkeydown: (event) => event.key === 'Escape' && event.preventDefault(),
    onclose: () => box.isConnected && signOut(),
  }, tokenForm('stack', reason, take,
    h('p.muted', 'With a new token for the same subject and roles, the page comes back as you left it.'),
    button('Discard it and sign out', signOut, { style: 'link' })));
  document.body.append(box);
  box.showModal();
}
