// Links to the other controllers, for when this one gives no data. The page cannot ask them, so it
// goes by the last status.
import { session } from "./api.js";
import { byId, element, fill, setText } from "./dom.js";

export class Peers {
  // A leader may have died since, and its successor takes a moment to call it silent.
  #leaders = new Set();
  #roles = null;

  constructor(unanswered) {
    this.unanswered = unanswered;
  }

  hear({ controllers, leader }) {
    this.#leaders.delete(leader);
    this.#leaders.add(leader);
    this.#roles = new Map(controllers.map(({ name, role }) => [name, role]));
  }

  show({ controller, addresses }) {
    const members = Object.keys(addresses).filter((name) => name !== controller && (this.#roles?.has(name) ?? true));
    const silent = members.filter((name) => this.#roles?.get(name) === "silent");
    const followers = members.filter((name) => !this.#leaders.has(name));
    const ordered = [...followers, ...[...this.#leaders].reverse().filter((name) => members.includes(name))];
    const live = ordered.filter((name) => !silent.includes(name)).map((name) => [name, addresses[name]]);
    fill(byId("peers"), live, () => (live.length ? live.map((peer) => this.#link(...peer)) : ["none is known to be up."]));
    const named = silent.map((name) => `${name} (${addresses[name]})`);
    setText("silent-peers", silent.length ? `Silent when last heard of: ${named.join(", ")}.` : "");
  }

  // The token is added only on a click, so that a copied link does not hold it.
  #link(name, address) {
    const link = Object.assign(element("a", "", name), { href: `https://${address}/` });
    link.onclick = (event) => {
      event.preventDefault();
      const carried = new URLSearchParams({ token: session.token, unanswered: this.unanswered.stored ?? "" });
      location.assign(`${link.href}#${carried}`);
    };
    return link;
  }
}
