// The address says all that is shown, so any view can be linked to. Each change of it starts the views anew.

import { Refusal } from "./lib/api.js";
import { h, render } from "./lib/dom.js";
import { Place } from "./lib/place.js";
import { overview } from "./views/overview.js";
import { run } from "./views/run.js";

const heading = document.getElementById("heading");
const view = document.getElementById("view");
let leaving = new AbortController();
let shown;

async function show() {
  leaving.abort();
  const { signal } = (leaving = new AbortController());
  const place = Place.current();
  supersede(place);
  const draw = (...children) => {
    if (signal.aborted) return;
    render(view, ...children);
    view.ariaBusy = false;
  };
  const page = { signal, draw, drawHeading: (...children) => signal.aborted || render(heading, ...children) };
  try {
    await (place.run ? run : overview)({ ...page, place });
  } catch (error) {
    if (signal.aborted) return;
    page.drawHeading();
    page.draw(h("div.card.empty", h("p.bad", error.message), h("a", { href: "#/" }, "Back to all runs")));
    leaving.abort();
    if (!(error instanceof Refusal)) throw error;
  }
}

/** What answered the last address goes at once. Within a tab it is only hidden, so that the controls keep the focus. */
function supersede(place) {
  document.title = place.run ? `${place.run} · Baton` : "Baton";
  if (place.run !== shown?.run) render(heading);
  if (place.run !== shown?.run || place.tab !== shown?.tab) render(view, h("div.loading"));
  render(document.getElementById("not-downloaded"));
  view.ariaBusy = true;
  shown = place;
}

addEventListener("hashchange", show);
show();
