// One series over a query's time, drawn by uPlot. It has no axes of its own: it lies in a track.

import uPlot from "/lib/uplot.js";
import { h, patch } from "../dom.js";
import { count, seconds } from "../units.js";

const HEIGHT = 72;

export function plot(rgb) {
  const [lane, note] = [h("div.canvas"), h("div.note")];
  let end = 1;
  let running = false;

  const chart = new uPlot(
    {
      width: 100,
      height: HEIGHT,
      padding: [4, 0, 1, 0],
      legend: { show: false },
      cursor: { y: false, drag: { x: false }, sync: { key: "query" } },
      axes: [{ show: false }, { show: false }],
      scales: {
        x: { time: false, range: () => [0, end] },
        y: { range: (_chart, _least, most) => [0, most || 1] },
      },
      series: [
        {},
        {
          stroke: `rgb(${rgb})`,
          fill: `rgb(${rgb} / 0.13)`,
          width: 1.5,
          points: { show: false },
        },
      ],
      hooks: { setCursor: [describe] },
    },
    [[], []],
    lane,
  );

  /** The value under the pointer, or else the latest, and the peak. */
  function describe({ data: [times, values], cursor }) {
    if (!values.length) return;
    const at = cursor.idx ?? (running ? values.length - 1 : null);
    const peak = h("div.quiet", `peak ${count(Math.max(...values))}`);
    const when = cursor.idx != null && `at ${seconds(times[at])}`;
    patch(note, at != null && h("strong", count(values[at])), when || peak);
  }

  function update(times, values, untilSeconds, isRunning) {
    [end, running] = [untilSeconds, isRunning];
    chart.setData([times, values]);
    describe(chart);
  }

  new ResizeObserver(() => {
    if (lane.clientWidth) chart.setSize({ width: lane.clientWidth, height: HEIGHT });
  }).observe(lane);
  return { lane, note, update };
}
