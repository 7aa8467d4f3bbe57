// Keeps the page of a running task up to date. Loading it again would take the keyboard's focus.
async function follow() {
    try {
        const answer = await fetch(location.href);
        const page = new DOMParser().parseFromString(await answer.text(), "text/html");
        if (page.getElementById("news")) {
            document.title = page.title;
            for (const part of ["h1", "#news"]) {
                const [shown, fresh] = [document, page].map((whole) => whole.querySelector(part));
                if (!shown.isEqualNode(fresh)) shown.replaceWith(fresh);
            }
            return setTimeout(follow, 3000);
        }
    } catch {
        // The browser says why the server can't be reached.
    }
    location.reload();
}

setTimeout(follow, 3000);
