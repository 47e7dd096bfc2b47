/** Enrols each phone with a link, as a nurse would, and keeps the relay's panel current. */

const POLL_MS = 700;

async function addressOf(who) {
  const address = `app/?device=${who}`;
  if (localStorage.getItem(`linked ${who}`)) return address;
  const code = await (await fetch(`code/${who}`, { method: "POST" })).json();
  localStorage.setItem(`linked ${who}`, "yes");
  // The app would ask the nurse whether she made this link herself.
  localStorage.setItem(`${who} expects a link`, code);
  return `${address}#join=${code}`;
}

function row({ position, device, kind, audience, bytes, sealed }) {
  const row = Object.assign(document.createElement("tr"), {
    className: audience === "store" ? "" : "circle",
  });
  const cells = [position, device.slice(0, 6), kind, audience.slice(0, 6), sealed && `${bytes} B ${sealed}`];
  for (const cell of cells) row.insertCell().textContent = cell;
  return row;
}

async function updateCaption(phone) {
  const sql =
    "SELECT circle IN (SELECT id FROM circlestore_circles) AS inside FROM care_team WHERE patient = 'rosa'";
  const [team] = (await phone.contentWindow.larkspur?.query(sql).catch(() => [])) ?? [];
  const caption = phone.parentElement.querySelector("small");
  if (team) caption.textContent = `${team.inside ? "inside" : "outside"} Rosa's care team`;
}

document.querySelectorAll("iframe").forEach(async (phone) => (phone.src = await addressOf(phone.name)));
document.getElementById("office").onclick = async () => open(await addressOf("office"));

for (;;) {
  const entries = await fetch("stored")
    .then((response) => response.json())
    .catch(() => null);
  if (entries) document.querySelector("tbody").replaceChildren(...entries.reverse().map(row));
  document.querySelectorAll("iframe").forEach(updateCaption);
  await new Promise((resolve) => setTimeout(resolve, POLL_MS));
}
