// The address says all that is shown, so any view can be linked to. Each change of it starts the views anew.

import { Refusal } from "./lib/api.js";
import { h, render } from "./lib/dom.js";
import { Place } from "./lib/place.js";
import { overview } from "./views/overview.js";
import { run } from "./views/run.js";

const heading = document.getElementById("heading");
const view = document.getElementById("view");
let leaving = new AbortController();

async function show() {
  leaving.abort();
  const { signal } = (leaving = new AbortController());
  const drawInto =
    (parent) =>
    (...children) =>
      signal.aborted || render(parent, ...children);
  const page = { signal, draw: drawInto(view), drawHeading: drawInto(heading) };
  try {
    const place = Place.current();
    await (place.run ? run : overview)({ ...page, place });
  } catch (error) {
    if (signal.aborted) return;
    page.drawHeading();
    page.draw(h("div.card.empty", h("p.bad", error.message), h("a", { href: "#/" }, "Back to all runs")));
    leaving.abort();
    if (!(error instanceof Refusal)) throw error;
  }
}

addEventListener("hashchange", show);
show();
