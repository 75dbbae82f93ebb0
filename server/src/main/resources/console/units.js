// Numbers as people read them.

const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const count = (value) => COMPACT.format(Math.round(value));

export const exact = (value) => value.toLocaleString("en");

export const several = (value, noun) => `${exact(value)} ${noun}${value === 1 ? "" : "s"}`;

export function bytes(value) {
  const power = Math.floor(Math.log2(Math.max(1, value)) / 10);
  return power ? `${(value / 1024 ** power).toFixed(1)} ${" KMGTPE"[power]}iB` : `${value} B`;
}

export function seconds(value) {
  const whole = Math.floor(value);
  if (value < 60) return `${Number(value.toFixed(value < 1 ? 2 : 1))} s`;
  if (value < 3600) return `${Math.floor(whole / 60)} min ${whole % 60} s`;
  return `${Math.floor(whole / 3600)} h ${Math.floor((whole % 3600) / 60)} min`;
}

export const hasEnded = (query) => ["complete", "failed", "cancelled"].includes(query.state);
