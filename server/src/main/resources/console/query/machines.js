// Where the machines' time went in a query or a load: a row for each machine, and the phases.

import { h, patch, table } from "../dom.js";
import { bytes, count, seconds, several } from "../units.js";

/** In the order of a slice's shares. */
const ACTIVITIES = [
  { field: "computing", label: "computing", colour: "#4f6bd8" },
  { field: "sending", label: "sending", colour: "#20a08c" },
  { field: "disk", label: "on disk", colour: "#a05cc8" },
  { field: "upkeep", label: "upkeep", colour: "#8a93a6" },
  { field: "stolen", label: "stolen", colour: "#e0642a" },
  { field: "waiting", label: "waiting", colour: "#8a93a622" },
];

/** Beyond this many machines the rows are thin, and only the stragglers are labelled. */
const MOST_LABELLED = 24;
const LABELLED_PIXELS = 26;
const CANVAS_WIDTH = 1200;

/** Asking costs every node a message, so work that is still running is asked about this often. */
const REFRESH_MILLIS = 5000;

const NOTABLY_SHARED = 0.05;

const percent = (fraction) => `${Math.round(100 * fraction)}%`;

/** `fetchTime` gives the `time` of a profile, with slices. Call `refresh` at each poll. */
export function machinesCard(fetchTime) {
  const [above, labels, notes, below] = [h("div"), h("div.rows"), h("div.rows"), h("div")];
  const canvas = h("canvas", { role: "img", "aria-label": "Each machine's use of its time" });
  const picture = h("div.track.machines", { hidden: "" }, labels, canvas, notes);
  const element = h("section.card.time", h("h2", "Where the time went"), above, picture, below);
  let shown;
  let askedAt = -Infinity;
  let asking;

  function show(time) {
    shown = time;
    picture.hidden = !time?.machines.length;
    if (picture.hidden) {
      const why = time
        ? "No machine has a record of that time. A node keeps only its latest hours, in memory."
        : "Too short to measure.";
      patch(above, h("p.quiet", why));
      patch(below);
      return;
    }
    const late = new Set(stragglersOf(time).map((each) => each.node));
    const height = rowPixels(time.machines.length);
    const beside = (text) =>
      time.machines.map(
        (machine, row) =>
          (height === LABELLED_PIXELS || late.has(machine.node)) &&
          h(
            late.has(machine.node) ? "div.label.late" : "div.label",
            { style: `top: ${(row + 0.5) * height}px`, title: machine.node },
            text(machine),
          ),
      );
    patch(above, legend(), phaseTrack(time));
    patch(
      labels,
      beside((machine) => machine.node),
    );
    patch(
      notes,
      beside(({ shares }) => `${percent(shares.waiting)} waiting · ${percent(shares.stolen)} stolen`),
    );
    draw(canvas, time, height);
    patch(below, findings(time), phaseTable(time));
  }

  canvas.addEventListener("mousemove", ({ offsetY }) => {
    const machine = shown.machines[Math.floor(offsetY / rowPixels(shown.machines.length))];
    canvas.title = machine ? describe(machine) : "";
  });

  /** While the work runs, a node that is slow to answer holds up nothing else on the page. */
  async function refresh(ended) {
    if (ended) {
      await asking;
      show(await fetchTime());
    } else if (!asking && performance.now() - askedAt >= (shown ? REFRESH_MILLIS : 0)) {
      askedAt = performance.now();
      asking = fetchTime()
        .then(show, () => {})
        .finally(() => {
          asking = undefined;
        });
    }
  }

  return { element, refresh };
}

function rowPixels(machines) {
  return machines > MOST_LABELLED ? Math.max(1, Math.floor(600 / machines)) : LABELLED_PIXELS;
}

function stragglersOf(time) {
  return [time.all, ...time.phases].flatMap((phase) =>
    phase.stragglers.map((each) => ({ ...each, phase })),
  );
}

/** A tall row stacks each slice's shares. A thin one cannot, so it lays them side by side. */
function draw(canvas, { phases, all, machines }, height) {
  canvas.width = CANVAS_WIDTH;
  canvas.height = machines.length * height;
  canvas.style.height = `${canvas.height}px`;
  const pen = canvas.getContext("2d");
  const x = (time) => Math.round((CANVAS_WIDTH * time) / all.seconds);
  const spans = phases.flatMap(({ at_seconds: at, seconds: length, slices }) =>
    Array.from({ length: slices }, (_, i) => [i, i + 1].map((n) => x(at + (length * n) / slices))),
  );
  const tall = height === LABELLED_PIXELS;
  machines.forEach((machine, row) => {
    machine.slices.forEach((shares, slice) => {
      const [left, right] = spans[slice];
      const [width, top, inner] = [right - left, row * height, height - 3];
      let used = 0;
      shares.forEach((hundredths, activity) => {
        const share = hundredths / 100;
        pen.fillStyle = ACTIVITIES[activity].colour;
        if (tall) pen.fillRect(left, top + 1 + inner * (1 - used - share), width, inner * share);
        else pen.fillRect(left + width * used, top, width * share, height);
        used += share;
      });
    });
  });
  for (const phase of phases.slice(1)) pen.clearRect(x(phase.at_seconds), 0, 1, canvas.height);
}

function legend() {
  return h(
    "p.legend",
    ACTIVITIES.map(({ label, colour }) =>
      h("span", h("i", { style: `background: ${colour}` }), label),
    ),
  );
}

function phaseTrack({ phases, all, machines }) {
  const along = (time) => `${(100 * time) / all.seconds}%`;
  const spans = phases.map(({ title, at_seconds: at, seconds: length }) =>
    h("span.stage", { style: `left: ${along(at)}; width: ${along(length)}`, title }, h("span", title)),
  );
  return h(
    "div.track.machines",
    h("div.label", several(machines.length, "machine")),
    h("div.lane", spans),
    h("div.note", seconds(all.seconds)),
  );
}

function causes({ waiting_for: waits }) {
  return Object.entries(waits)
    .filter(([, share]) => share >= 0.005)
    .sort(([, a], [, b]) => b - a)
    .map(([cause, share]) => `${cause} ${percent(share)}`)
    .join(", ");
}

function describe({ node, shares, traffic }) {
  return [
    node,
    ACTIVITIES.map(({ field, label }) => `${label} ${percent(shares[field])}`).join(", "),
    `waiting for ${causes(shares) || "nothing"}`,
    moved(traffic),
  ].join("\n");
}

function moved(traffic) {
  return [
    `sent ${bytes(traffic.sent_bytes)} in ${count(traffic.frames)} frames`,
    `relayed ${bytes(traffic.relayed_bytes)}`,
    `checkpoints ${bytes(traffic.checkpoint_bytes)}`,
    `wrote ${bytes(traffic.written_bytes)}`,
    `${traffic.rows_per_vector} rows in a vector`,
  ].join(", ");
}

function findings(time) {
  const where = (phase) => (phase === time.all ? "overall" : `in ${phase.title}`);
  return [
    stragglersOf(time).map(({ node, why, phase }) =>
      h("p.held-up", h("strong", node), ` was a straggler ${where(phase)}. The cause was ${why}.`),
    ),
    time.unrecorded.length > 0 &&
      h(
        "p.quiet",
        `Left out, since they did not answer or have no record of that time: ${time.unrecorded.join(", ")}.`,
      ),
    time.shared >= NOTABLY_SHARED &&
      h(
        "p.quiet",
        `Other queries, loads or rebuilds ran for ${percent(time.shared)} of this time, and are included.`,
      ),
  ];
}

function phaseTable({ phases, all }) {
  const rows = [...phases, all].map(({ title, seconds: length, finished, shares, traffic }) => [
    h("code", title),
    seconds(length),
    [finished.half_seconds, finished.most_seconds, finished.last_seconds]
      .map((time) => time.toFixed(1))
      .join(", "),
    ...ACTIVITIES.map(({ field }) => percent(shares[field])),
    causes(shares),
    h("span", { title: moved(traffic) }, bytes(traffic.sent_bytes)),
  ]);
  const activities = ACTIVITIES.map(({ label }) => `#${label}`);
  return table(
    ["phase", "#took", "#half, 90%, last", ...activities, "waiting for", "#each sent"],
    rows,
  );
}
