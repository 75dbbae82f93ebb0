// What guards plain HTTP against flipped bits: see "Checksums without TLS" in docs/reference/api.md.

const HEADER = "Accrete-Checksum";

const CRC_TABLE = Int32Array.from({ length: 256 }, (_, crc) => {
  for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0xedb88320 : 0);
  return crc;
});

export const utf8 = (text) => new TextEncoder().encode(text);

export function hex(buffer) {
  return [...new Uint8Array(buffer)].map((byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** Like `fetch`, but a damaged request has no effect, and a damaged reply is an error. */
export async function checkedFetch(address, request) {
  const url = new URL(address);
  if (url.protocol === "https:") return fetch(url, request);

  const body = new Uint8Array(await new Blob([request.body ?? ""]).arrayBuffer());
  if (body.length) url.search += `${url.search ? "&" : ""}crc32=${crc32(body)}`;
  const target = url.href.slice(url.origin.length);
  const checksum = crc32(utf8(`${request.method} ${target} ${body.length}`));
  const headers = { ...request.headers, [HEADER]: checksum };
  const response = await fetch(url, { ...request, headers });
  const answer = new Uint8Array(await response.arrayBuffer());
  if (response.headers.get(HEADER) !== crc32(utf8(`${response.status} `), answer)) {
    throw new Error("the answer was damaged on its way");
  }
  return new Response(answer, response);
}

/** In decimal. */
export function crc32(...pieces) {
  let crc = -1;
  for (const piece of pieces) {
    for (const byte of piece) crc = (crc >>> 8) ^ CRC_TABLE[(crc ^ byte) & 0xff];
  }
  return String(~crc >>> 0);
}
