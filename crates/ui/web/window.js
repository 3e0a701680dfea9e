// A list of equal rows, of which only those near the screen are in the document.

import { h } from "./dom.js";

// Browsers cap an element's height, so a longer list scrolls faster than its scroll bar.
const TALLEST = 8e6;

export class Window {
  #rows = h(".rows");
  #space = h(".space", this.#rows);
  #first = 0;
  #end = 0;
  total = 0;
  element = h(".window", { tabindex: 0, onscroll: () => this.#draw() }, this.#space);

  /** `row(index)` makes a row, and `spare` of them are kept on either side of the screen. */
  constructor(height, spare, row) {
    Object.assign(this, { height, spare, row });
    new ResizeObserver(() => this.#draw()).observe(this.element);
  }

  /** The first and last rows that are drawn. */
  get ends() {
    return [this.#first, Math.max(this.#first, this.#end - 1)];
  }

  redraw(total = this.total) {
    this.total = total;
    this.#space.style.height = `${Math.min(total * this.height, TALLEST)}px`;
    this.#end = this.#first;
    this.#draw();
  }

  show(index) {
    this.element.scrollTop = (index * this.height - this.element.clientHeight / 3) / this.#speed();
    this.#draw();
  }

  #speed() {
    const [whole, screen] = [this.total * this.height, this.element.clientHeight];
    return whole > TALLEST ? (whole - screen) / (TALLEST - screen) : 1;
  }

  // Rows that stay are left alone, so a selection outlives scrolling.
  #draw() {
    const { scrollTop, clientHeight } = this.element;
    const top = scrollTop * this.#speed();
    const first = Math.max(0, Math.floor(top / this.height) - this.spare);
    const end = Math.min(this.total, Math.ceil((top + clientHeight) / this.height) + this.spare);
    if (first >= this.#end || end <= this.#first || this.#first === this.#end) {
      this.#rows.replaceChildren();
      this.#first = this.#end = first;
    }
    for (; this.#first < first; this.#first++) this.#rows.firstChild.remove();
    for (; this.#end > end; this.#end--) this.#rows.lastChild.remove();
    while (this.#first > first) this.#rows.prepend(this.row(--this.#first));
    while (this.#end < end) this.#rows.append(this.row(this.#end++));
    this.#rows.style.top = `${scrollTop - top + first * this.height}px`;
  }
}
