// The browser remembers how far it has seen each cluster get. A copy of that cluster, or one that
// was restored whole, lacks that position and refuses the page.

import { crc32, utf8 } from "./checksum.js";

const HEADER = "Accrete-Position";

/** Signing in gives the first reply, which says which cluster this is. */
let furthest;

export const positionHeader = () => (furthest ? { [HEADER]: furthest } : {});

const clusterOf = (position) => position.split(".")[0];
const versionOf = (position) => Number(position.split(".")[2]);

export function notePosition(response) {
  const position = response.headers.get(HEADER);
  const [, fields, checksum] = /^(.*)\.(\d+)$/.exec(position) ?? [];
  if (!fields || crc32(utf8(fields)) !== checksum) return;

  const key = `position ${clusterOf(position)}`;
  const known = [furthest, stored((storage) => storage.getItem(key)), position];
  furthest = known
    .filter((each) => each && clusterOf(each) === clusterOf(position))
    .reduce((best, each) => (versionOf(each) > versionOf(best) ? each : best));
  stored((storage) => storage.setItem(key, furthest));
}

/** A browser may forbid storage. The page then remembers for as long as it is open. */
function stored(use) {
  try {
    return use(localStorage);
  } catch {
    return null;
  }
}
