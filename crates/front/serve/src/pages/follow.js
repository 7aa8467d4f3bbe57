// Keeps a page up to date. Loading it again would take the keyboard's focus, and close what has been opened.
const secondsOf = (page) => page.querySelector("script[data-seconds]")?.dataset.seconds;
// A server whose cluster is down takes a minute to say so.
const PATIENCE_MS = 75_000;

function replaceMain(fresh) {
    const shown = document.querySelector("main");
    const alike = (old) =>
        [...fresh.querySelectorAll(old.tagName)].find(
            (other) => other.textContent === old.textContent && other.getAttribute("href") === old.getAttribute("href"),
        );
    for (const summary of shown.querySelectorAll("details[open] > summary")) {
        alike(summary)?.parentElement.setAttribute("open", "");
    }
    const focused = shown.contains(document.activeElement) && alike(document.activeElement);
    shown.replaceWith(fresh);
    if (focused) focused.focus({ preventScroll: true });
}

// What the page showed may no longer be so. Someone who only glances at it must not take it for the present.
function sayUnreachable() {
    const note = document.createElement("p");
    note.className = "note bad";
    note.setAttribute("role", "alert");
    note.textContent = "The server doesn't answer. This page keeps trying.";
    const news = document.getElementById("news");
    if (news) news.replaceChildren(note);
    else document.querySelector("main").replaceChildren(document.querySelector("h1"), note);
}

async function follow(seconds) {
    await new Promise((wake) => setTimeout(wake, seconds * 1000));
    const answer = await fetch(location.href, { signal: AbortSignal.timeout(PATIENCE_MS) }).catch(() => null);
    // A server that is busy, or a proxy whose server is down, may answer the next time.
    const text = answer && answer.status < 500 && answer.status !== 429 ? await answer.text().catch(() => null) : null;
    if (text === null) {
        sayUnreachable();
        return follow(Math.min(seconds, 10));
    }
    const page = new DOMParser().parseFromString(text, "text/html");
    if (!secondsOf(page)) return location.reload();
    document.title = page.title;
    if (page.getElementById("news")) {
        for (const part of ["h1", "#news"]) {
            const [shown, fresh] = [document, page].map((whole) => whole.querySelector(part));
            if (!shown.isEqualNode(fresh)) shown.replaceWith(fresh);
        }
    } else {
        replaceMain(page.querySelector("main"));
    }
    follow(secondsOf(page));
}

follow(secondsOf(document));
