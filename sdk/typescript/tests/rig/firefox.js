/** Headless Firefox. Playwright drives only its own build of it, so this uses Puppeteer. */

import puppeteer from "puppeteer-core";

import { Browser } from "./platforms.js";

export class Firefox extends Browser {
  async launch() {
    const executablePath = process.env.FIREFOX ?? "/usr/bin/firefox-esr";
    const options = { executablePath, userDataDir: this.profile, timeout: 0, protocolTimeout: 0 };
    this.context = await puppeteer.launch({ browser: "firefox", ...options });
  }
}
