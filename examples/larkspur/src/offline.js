/** The service worker, which lets the app start with no network. The build puts VERSION and FILES in front of it. */

self.addEventListener("install", (event) => {
  event.waitUntil(caches.open(VERSION).then((cache) => cache.addAll(["./", ...FILES])));
});

self.addEventListener("activate", (event) => {
  const dropOld = (names) => Promise.all(names.map((name) => name === VERSION || caches.delete(name)));
  event.waitUntil(
    caches
      .keys()
      .then(dropOld)
      .then(() => self.clients.claim()),
  );
});

self.addEventListener("fetch", (event) => {
  const cached = caches.match(event.request, { cacheName: VERSION, ignoreSearch: true });
  event.respondWith(cached.then((response) => response ?? fetch(event.request)));
});
