// Without TLS, any user of a machine can listen on a dead node's loopback port. So the token itself
// is not sent there: see "Tokens on loopback" in docs/api.md.

export async function bindToNode(token, origin, signal) {
  const { protocol, hostname, port } = new URL(origin);
  const host = hostname === "localhost" ? "127.0.0.1" : hostname;
  if (protocol !== "http:" || !/^127(\.\d+){3}$/.test(host) || !token.includes(".")) return token;

  const { nonce } = await (await fetch(`${origin}/health`, { signal })).json();
  const claimEnd = token.lastIndexOf(".") + 1;
  const utf8 = (text) => new TextEncoder().encode(text);
  const hmac = { name: "HMAC", hash: "SHA-256" };
  const key = await crypto.subtle.importKey("raw", utf8(token), hmac, false, ["sign"]);
  const signature = await crypto.subtle.sign(hmac, key, utf8(`${host}:${port || 80} ${nonce}`));
  const hex = [...new Uint8Array(signature)].map((byte) => byte.toString(16).padStart(2, "0"));
  return `${token.slice(0, claimEnd)}~${hex.join("")}`;
}
