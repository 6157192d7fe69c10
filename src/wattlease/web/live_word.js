// An outcome that calls a booking live. It is taken down once a list of the live ones loses that booking.
export class LiveWord {
  #id = null;
  #seen = false;

  constructor(takeDown) {
    this.takeDown = takeDown;
  }

  // Null once the outcome says something else.
  isAbout(id) {
    [this.#id, this.#seen] = [id, false];
  }

  hear(live) {
    const isLive = live.some(({ id }) => id === this.#id);
    if (this.#seen && !isLive) this.takeDown();
    this.#seen = isLive;
  }
}
