"""A helper that says each order back, after a notice of its length."""

from contextlib import suppress

from wattlease_lab.driver.pipe import Parent

if __name__ == "__main__":
    parent = Parent()
    with suppress(EOFError):
        while (text := parent.receive(dict[str, str])["text"]) != "die":
            print("this is for the log")
            parent.notify(len(text))
            parent.reply(text)
        raise SystemExit("told to die")
