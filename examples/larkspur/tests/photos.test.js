/** A photo on a note. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { WALTER, morning, openVisit, press, sees, setOffline } from "./morning.js";

const SIDE = 1000;

/** A PNG of noise, which is too large for a write. */
async function takePhoto(page) {
  const url = await page.evaluate((side) => {
    const canvas = Object.assign(document.createElement("canvas"), { width: side, height: side });
    const noise = Uint8ClampedArray.from({ length: 4 * side * side }, () => 256 * Math.random());
    canvas.getContext("2d").putImageData(new ImageData(noise, side), 0, 0);
    return canvas.toDataURL();
  }, SIDE);
  return { name: "wound.png", mimeType: "image/png", buffer: Buffer.from(url.split(",")[1], "base64") };
}

const shownWidth = (page) =>
  page.getByAltText("The note's photo").evaluate((image) => image.decode().then(() => image.naturalWidth));

test("a photo that is taken offline reaches the team, and leaves the phone of a nurse who is removed", async (t) => {
  const { agency, ben, cleo } = await morning(t);
  const photo = await takePhoto(ben);
  assert.ok(photo.buffer.length > 3_000_000);
  await setOffline(ben, true);
  await openVisit(ben, WALTER);
  await ben.getByLabel("Note").fill("The wound is closing");
  await ben.getByLabel("Photo").setInputFiles(photo);
  await press(ben, "Save note");
  assert.equal(await shownWidth(ben), SIDE);

  await openVisit(cleo, WALTER);
  await setOffline(ben, false);
  await sees(ben, "All saved");
  await setOffline(ben, true);
  assert.equal(await shownWidth(cleo), SIDE);
  await setOffline(cleo, true);
  await press(cleo, "Back");
  await openVisit(cleo, WALTER);
  assert.equal(await shownWidth(cleo), SIDE);

  await agency.run("office", "circle", "remove", "Walter Hughes", "Cleo Park");
  await agency.run("office", "sync");
  await setOffline(cleo, false);
  await sees(cleo, "private to the care team");
  assert.deepEqual(await cleo.evaluate(() => larkspur.files()), []);
});
