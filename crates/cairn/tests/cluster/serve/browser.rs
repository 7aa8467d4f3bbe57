//! Headless Chromium, driven through WebDriver, mostly with the keyboard.

use super::*;

const TAB: &str = "\u{e004}";
pub const ENTER: &str = "\u{e007}";
pub const UP: &str = "\u{e013}";
/// WebDriver's name for the field that holds an element's id.
const ELEMENT: &str = "element-6066-11e4-a52e-4f735466cecf";
const SCREENS: [(&str, u32, u32); 2] = [("phone", 375, 740), ("desktop", 1280, 900)];

pub struct Browser {
    session: String,
    _driver: Running,
    _profile: TempDir,
}

/// Also returns its port. ChromeDriver has the kernel choose one on `::1`, and exits if another program has the same on
/// `127.0.0.1`. Nobody can reserve both for it, so it is then started again.
fn start_driver(log: &std::path::Path) -> Result<(Running, String)> {
    let start = || -> Result<_> {
        let (mut command, output) = (Command::new("chromedriver"), fs::File::create(log)?);
        command.arg("--port=0").stdout(output.try_clone()?).stderr(output);
        Ok(Running(command.spawn().context("install chromium-driver")?))
    };
    let mut driver = start()?;
    let port = wait_for("ChromeDriver's port", || {
        let (status, said) = (driver.0.try_wait()?, fs::read_to_string(log)?);
        if let Some(status) = status {
            ensure!(said.contains("port not available"), "ChromeDriver has ended ({status}): {said}");
            driver = start()?;
            return Ok(None);
        }
        Ok(said
            .split_once("successfully on port ")
            .and_then(|(_, rest)| Some(rest.split_once('.')?.0.to_owned())))
    })?;
    Ok((driver, port))
}

impl Browser {
    pub fn start() -> Result<Self> {
        let profile = tempfile::tempdir()?;
        let (driver, port) = start_driver(&profile.path().join("driver.log"))?;
        // With a pipe, the browser itself needs no port.
        let flags = "--headless --remote-debugging-pipe --disable-gpu --disable-quic --no-first-run --disable-background-networking \
            --disable-component-update --disable-sync --no-proxy-server --hide-scrollbars --disable-dev-shm-usage";
        let mut args = Vec::from_iter(flags.split_whitespace().map(String::from));
        args.push("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1".into());
        args.push(format!("--user-data-dir={}/data", text(profile.path())));
        args.extend(rustix::process::geteuid().is_root().then(|| "--no-sandbox".into()));
        let mut browser =
            Self { session: format!("http://127.0.0.1:{port}/session"), _driver: driver, _profile: profile };
        let opened = browser.post(
            "",
            json!({ "capabilities": { "alwaysMatch": { "goog:chromeOptions": { "args": args } } } }),
        )?;
        browser.session += &format!("/{}", word(&opened["sessionId"]));
        Ok(browser)
    }

    fn ask(&self, method: &str, route: &str, body: &Value) -> Result<Value> {
        Ok(Answer::of(Command::new("curl").arg(format!("{}{route}", self.session)), method, body)?.json()?["value"].take())
    }

    fn get(&self, route: &str) -> Result<Value> {
        self.ask("GET", route, &Value::Null)
    }

    fn post(&self, route: &str, body: Value) -> Result<Value> {
        self.ask("POST", route, &body)
    }

    fn devtools(&self, command: &str, parameters: Value) -> Result<Value> {
        self.post("/goog/cdp/execute", json!({ "cmd": command, "params": parameters }))
    }

    pub fn open(&self, url: &str) -> Result<()> {
        self.post("/url", json!({ "url": url })).map(drop)
    }

    pub fn in_another_tab(&self, visit: impl FnOnce() -> Result<()>) -> Result<()> {
        let (first, second) = (self.get("/window")?, self.post("/window/new", json!({ "type": "tab" }))?);
        self.post("/window", json!({ "handle": second["handle"] }))?;
        visit()?;
        self.ask("DELETE", "/window", &Value::Null)?;
        self.post("/window", json!({ "handle": first })).map(drop)
    }

    pub fn reload(&self) -> Result<()> {
        self.post("/refresh", json!({})).map(drop)
    }

    pub fn allow_scripts(&self, is_allowed: bool) -> Result<()> {
        self.devtools("Emulation.setScriptExecutionDisabled", json!({ "value": !is_allowed })).map(drop)
    }

    /// Makes all of its requests fail, as if the server were down.
    pub fn cut_off(&self, is_cut_off: bool) -> Result<()> {
        self.devtools("Network.enable", json!({}))?;
        self.devtools("Network.setBlockedURLs", json!({ "urls": Vec::from_iter(is_cut_off.then_some("*")) }))
            .map(drop)
    }

    pub fn go_back(&self) -> Result<()> {
        self.post("/back", json!({})).and_then(|_| self.reload())
    }

    /// For a button that lies behind hundreds of controls.
    pub fn click(&self, label: &str) -> Result<()> {
        let found =
            self.post("/element", json!({ "using": "xpath", "value": format!("//button[.='{label}']") }))?;
        self.post(&format!("/element/{}/click", word(&found[ELEMENT])), json!({})).map(drop)
    }

    /// Tabs to the next control whose name, as a screen reader says it, holds `label`, and types there.
    pub fn press(&self, label: &str, keys: &str) -> Result<()> {
        for _ in 0..60 {
            let focused = format!("/element/{}", self.focused()?);
            if word(&self.get(&format!("{focused}/computedlabel"))?).contains(label) {
                return self.post(&format!("{focused}/value"), json!({ "text": keys })).map(drop);
            }
            let strokes = ["keyDown", "keyUp"].map(|stroke| json!({ "type": stroke, "value": TAB }));
            self.post(
                "/actions",
                json!({ "actions": [{ "type": "key", "id": "keyboard", "actions": strokes }] }),
            )?;
        }
        anyhow::bail!("the keyboard doesn't reach {label:?} on this page:\n{}", self.text()?)
    }

    /// The control that has the keyboard's focus. A page that is loaded again has other ones.
    pub fn focused(&self) -> Result<String> {
        Ok(word(&self.get("/element/active")?[ELEMENT]))
    }

    pub fn focused_label(&self) -> Result<String> {
        Ok(word(&self.get(&format!("/element/{}/computedlabel", self.focused()?))?))
    }

    pub fn cookie(&self, name: &str) -> Result<String> {
        Ok(word(&self.get(&format!("/cookie/{name}"))?["value"]))
    }

    pub fn source(&self) -> Result<String> {
        Ok(word(&self.get("/source")?))
    }

    fn text(&self) -> Result<String> {
        let main = self.post("/element", json!({ "using": "css selector", "value": "main" }))?;
        Ok(word(&self.get(&format!("/element/{}/text", word(&main[ELEMENT])))?))
    }

    /// Waits for a page that says `words`, checks that it fits each screen, and returns its text. If `CAIRN_SCREENSHOTS`
    /// names a folder, pictures of it go there.
    pub fn see(&self, words: &str) -> Result<String> {
        let shown = wait_for(words, || Ok(self.text().ok().filter(|shown| shown.contains(words))));
        let shown = shown.with_context(|| self.text().unwrap_or_default())?;
        for (screen, width, height) in SCREENS {
            let size = json!({ "width": width, "height": height, "deviceScaleFactor": 1, "mobile": false });
            self.devtools("Emulation.setDeviceMetricsOverride", size)?;
            let taken =
                self.devtools("Page.getLayoutMetrics", json!({}))?["cssContentSize"]["width"].as_f64();
            ensure!(
                taken.is_some_and(|taken| taken <= width.into()),
                "{words:?} is {taken:?} wide on a {screen}"
            );
            if let Ok(folder) = std::env::var("CAIRN_SCREENSHOTS") {
                let picture =
                    self.devtools("Page.captureScreenshot", json!({ "captureBeyondViewport": true }))?;
                let file = format!(
                    "{folder}/{}-{screen}.png",
                    words.replace(|next: char| !next.is_alphanumeric(), "-")
                );
                fs::write(
                    file,
                    base64::Engine::decode(&base64::prelude::BASE64_STANDARD, word(&picture["data"]))?,
                )?;
            }
        }
        Ok(shown)
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        let _ = self.ask("DELETE", "", &Value::Null);
    }
}
