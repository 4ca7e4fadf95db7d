import { fill, h } from '../lib/dom.js';
import { claims, signIn } from '../lib/session.js';
import { reword } from '../lib/wording.js';
import { field, form, notice, submitButton } from '../ui/parts.js';

const refusal = (reason) => notice('bad', 'Not signed in', h('p', reword(reason)));

/** Asks for a token. The next page's first call shows whether the cluster accepts it. */
export function signInPage(reason, onSignedIn) {
  const trouble = h('div.region', reason && refusal(reason));
  const submit = (fields) => {
    const jwt = fields.token.trim().replace(/^Bearer +/i, '');
    if (!claims(jwt)) return fill(trouble, refusal('That is not a token. A token is one line, in three parts with dots between them.'));
    signIn(jwt);
    onSignedIn();
  };
  return h('main.signin', form('card stack', submit,
    h('h1.brand', h('img', { src: 'icon.svg', alt: '' }), 'Sign in to Recant'),
    trouble,
    field('Token', 'token', '', { type: 'password', required: true }),
    submitButton('Sign in'),
    h('p.muted', 'An operator issues tokens with ', h('code', 'recant token issue'), '. A local cluster has one in its ', h('code', 'cluster.json'),
      '. This tab forgets it when it closes.')));
}
