/** A note's photo. The row has only a file's reference, and the phone fetches the file when it is first shown. */

import { CirclestoreError, type Device } from "circlestore";
import { useEffect, useState } from "react";

import { useSession } from "./session";

const TRY_AGAIN_MS = 2000;
const LOOK_AGAIN_MS = 500;
const WHY_NOT: Record<string, string> = {
  FileNotUploaded: "The photo is still on its way from the phone that took it.",
  NotAMember: "This photo has not been shared with the team.",
};

export function Photo({ file }: { file: string }) {
  const { device } = useSession();
  const [url, setUrl] = useState<string>();
  const [excuse, setExcuse] = useState("The photo is not on this phone yet.");
  useEffect(() => {
    const leaving = new AbortController();
    const { signal } = leaving;
    async function show() {
      try {
        const bytes = await device.readFile(file, { signal });
        signal.throwIfAborted();
        // With a fixed type, a page that was sent as a photo cannot run if it is opened in a tab.
        const url = URL.createObjectURL(new Blob([bytes as BlobPart], { type: "image/jpeg" }));
        signal.addEventListener("abort", () => URL.revokeObjectURL(url));
        setUrl(url);
      } catch (error) {
        if (signal.aborted) return;
        const why = error instanceof CirclestoreError && WHY_NOT[error.name];
        if (why) setExcuse(why);
        setTimeout(show, TRY_AGAIN_MS);
      }
    }
    void show();
    return () => leaving.abort();
  }, [device, file]);
  return url ? <img className="photo" src={url} alt="The note's photo" /> : <small>{excuse}</small>;
}

/**
 * How many photos no relay has yet. A note can be saved long before its photo is. They are counted again when
 * `occasion` changes, and until then this is undefined.
 */
export function usePendingPhotos(device: Device, occasion?: string): number | undefined {
  const [counted, setCounted] = useState<{ count: number; occasion?: string }>();
  useEffect(() => {
    let isOver = false;
    async function look() {
      const files = await device.files().catch(() => []);
      if (isOver) return;
      const pending = files.filter((it) => it.state === "pending").length;
      setCounted({ count: pending, occasion });
      if (pending > 0) setTimeout(look, LOOK_AGAIN_MS);
    }
    void look();
    return () => void (isOver = true);
  }, [device, occasion]);
  return counted?.occasion === occasion ? counted?.count : undefined;
}
