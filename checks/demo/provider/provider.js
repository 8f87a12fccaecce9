// An OpenID provider on loopback for test_people.py: node provider.js PORT REDIRECT...
// A login is NAME or NAME+GROUP+GROUP, and needs no password. The name "forged" gets an ID token whose groups were changed after signing.

import {generateKeyPairSync} from 'node:crypto';
import {createServer} from 'node:http';
import Provider from 'oidc-provider';

const [port, ...redirects] = process.argv.slice(2);
const provider = new Provider(`http://127.0.0.1:${port}`, {
  clients: [
    {client_id: 'rouse', client_secret: '0123', redirect_uris: redirects},
    {client_id: 'public', token_endpoint_auth_method: 'none', redirect_uris: redirects},
  ],
  jwks: {keys: [generateKeyPairSync('rsa', {modulusLength: 2048}).privateKey.export({format: 'jwk'})]},
  claims: {openid: ['sub'], profile: ['preferred_username'], groups: ['groups']},
  pkce: {required: () => true},
  features: {devInteractions: {enabled: false}},
  findAccount(context, login) {
    const [name, ...groups] = login.split('+');
    return {accountId: login, claims: () => ({sub: login, preferred_username: name, groups})};
  },
});

provider.use(async (context, next) => {
  await next();
  const [header, payload, signature] = context.body?.id_token?.split('.') ?? [];
  const claims = payload && JSON.parse(Buffer.from(payload, 'base64url'));
  if (claims?.sub === 'forged') {
    const changed = Buffer.from(JSON.stringify({...claims, groups: ['admins']})).toString('base64url');
    context.body.id_token = [header, changed, signature].join('.');
  }
});

async function askWho(request, response) {
  const accountId = new URL(request.url, provider.issuer).searchParams.get('login');
  if (!accountId) {
    response.writeHead(200, {'content-type': 'text/html'}).end('<link rel="icon" href="data:,"><form><input name="login"><button id="enter">Enter</button></form>');
    return;
  }
  const {params} = await provider.interactionDetails(request, response);
  const grant = new provider.Grant({accountId, clientId: params.client_id});
  grant.addOIDCScope(params.scope);
  await provider.interactionFinished(request, response, {login: {accountId}, consent: {grantId: await grant.save()}});
}

const serve = provider.callback();
createServer((request, response) => (request.url.startsWith('/interaction/') ? askWho : serve)(request, response))
    .listen(port, '127.0.0.1', () => console.log('listening'));
