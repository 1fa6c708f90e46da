//! Drives headless Chromium through WebDriver.

use super::{get_text, send_request, wait_for, wait_until};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

/// Dropping it kills the driver's process group, which includes the browser.
pub struct Browser {
    driver: Child,
    session_url: String,
    profile_directory: tempfile::TempDir,
}

impl Browser {
    pub fn start() -> Self {
        let profile_directory = tempfile::tempdir().unwrap();
        let mut command = Command::new("chromedriver");
        command.arg("--port=0").env("TMPDIR", profile_directory.path());
        let driver = command
            .stdout(Stdio::piped())
            .process_group(0)
            .spawn()
            .expect("chromedriver is on PATH");
        let mut browser = Self { driver, session_url: String::new(), profile_directory };
        let lines = BufReader::new(browser.driver.stdout.as_mut().unwrap()).lines();
        let port = lines.map_while(Result::ok).find_map(|line| {
            line.split_once("successfully on port ")?.1.trim_end_matches('.').parse::<u16>().ok()
        });
        browser.session_url =
            format!("http://127.0.0.1:{}/session", port.expect("the driver starts"));
        let profile = format!("--user-data-dir={}", browser.profile_directory.path().display());
        let arguments = [
            "--headless",
            // Chromium's sandbox does not start as root, which CI is.
            "--no-sandbox",
            "--disable-dev-shm-usage",
            "--window-size=1280,800",
            "--no-proxy-server",
            // The browser reaches nothing but the test's nodes.
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            &profile,
        ];
        let options = json!({"goog:chromeOptions": {"args": arguments}});
        let session = browser.send_command("", json!({"capabilities": {"alwaysMatch": options}}));
        browser.session_url += &format!("/{}", get_text(&session, "sessionId"));
        browser
    }

    #[track_caller]
    fn send_command(&self, path: &str, parameters: Value) -> Value {
        let body = parameters.to_string();
        let response =
            send_request(&self.session_url, None, &format!("POST {path}"), body.as_bytes());
        response.expect_status(200).parse_json()["value"].take()
    }

    pub fn open_page(&self, url: &str) {
        self.send_command("/url", json!({"url": url}));
    }

    /// Enters `token` in the dashboard's form.
    pub fn sign_in(&self, token: &str) {
        self.wait_for_text("body", "Sign in");
        self.type_text("#token", token);
        self.click_element("#sign-in button");
    }

    /// Runs the body of an async function in the page.
    #[track_caller]
    pub fn run_script(&self, script: &str) -> Value {
        let script = format!("return (async () => {{ {script} }})()");
        self.send_command("/execute/sync", json!({"script": script, "args": []}))
    }

    #[track_caller]
    fn find_element_path(&self, selector: &str) -> String {
        let element =
            self.send_command("/element", json!({"using": "css selector", "value": selector}));
        format!("/element/{}", get_text(&element, "element-6066-11e4-a52e-4f735466cecf"))
    }

    #[track_caller]
    pub fn click_element(&self, selector: &str) {
        self.send_command(&format!("{}/click", self.find_element_path(selector)), json!({}));
    }

    #[track_caller]
    pub fn type_text(&self, selector: &str, text: &str) {
        self.send_command(
            &format!("{}/value", self.find_element_path(selector)),
            json!({"text": text}),
        );
    }

    /// Waits until `expression` is true in the page.
    #[track_caller]
    pub fn wait_for_condition(&self, expression: &str) {
        wait_until(expression, || {
            self.run_script(&format!("return Boolean({expression})")) == true
        });
    }

    /// Presses the mouse button on the element's center. `release_mouse` completes the click.
    /// Waits until the first element that `selector` matches lies wholly within the window.
    pub fn wait_until_visible(&self, selector: &str) {
        self.wait_for_condition(&format!(
            "[document.querySelector({selector:?})?.getBoundingClientRect()].every(box =>
                box && box.top >= 0 && box.left >= 0 && box.bottom <= innerHeight && box.right <= innerWidth)"
        ));
    }

    pub fn press_mouse(&self, selector: &str) {
        let origin =
            self.send_command("/element", json!({"using": "css selector", "value": selector}));
        self.run_script(&format!(
            "document.querySelector({selector:?}).scrollIntoView({{block: 'center'}})"
        ));
        let movement = json!({"type": "pointerMove", "origin": origin, "x": 0, "y": 0});
        self.send_mouse_actions(json!([movement, {"type": "pointerDown", "button": 0}]));
    }

    pub fn release_mouse(&self) {
        self.send_mouse_actions(json!([{"type": "pointerUp", "button": 0}]));
    }

    fn send_mouse_actions(&self, actions: Value) {
        let source = json!({"type": "pointer", "id": "mouse", "actions": actions});
        self.send_command("/actions", json!({"actions": [source]}));
    }

    /// Waits until the element's visible text contains `expected`, and returns that text.
    #[track_caller]
    pub fn wait_for_text(&self, selector: &str, expected: &str) -> String {
        let script = format!("return document.querySelector({selector:?})?.innerText ?? ''");
        let parameters = json!({"script": script, "args": []}).to_string();
        wait_for(&format!("{expected:?} in {selector}"), || {
            // A script fails while the page reloads.
            let response =
                send_request(&self.session_url, None, "POST /execute/sync", parameters.as_bytes());
            response.parse_json()["value"]
                .as_str()
                .filter(|text| text.contains(expected))
                .map(String::from)
        })
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        let group = nix::unistd::Pid::from_raw(self.driver.id() as i32);
        // The driver may have exited already.
        _ = nix::sys::signal::killpg(group, nix::sys::signal::Signal::SIGKILL);
        _ = self.driver.wait();
    }
}
