/** The stock cupboard. Changes made offline add up, and no two phones can take the last item. */

import { Minus, Plus } from "lucide-react";

import { useRows, useSession } from "./session";

const LOW = 5;

export function Supplies() {
  const { device, attempt } = useSession();
  const supplies = useRows<{ id: string; name: string; quantity: number }>(
    "SELECT * FROM supply ORDER BY name",
  );
  const change = (id: string, by: number) =>
    attempt(device.execute("UPDATE supply SET quantity = quantity + ? WHERE id = ?", [by, id]));
  return (
    <>
      <h1>Supplies</h1>
      {supplies.map(({ id, name, quantity }) => (
        <article key={id} className="card row" aria-label={name}>
          <span className="grow">
            <strong>{name}</strong>
            {quantity <= LOW && <small className="low">{quantity ? "Running low" : "Out of stock"}</small>}
          </span>
          <button
            className="round"
            aria-label="Take one"
            disabled={quantity === 0}
            onClick={() => change(id, -1)}
          >
            <Minus size={16} />
          </button>
          <output>{quantity}</output>
          <button className="round" aria-label="Put one back" onClick={() => change(id, 1)}>
            <Plus size={16} />
          </button>
        </article>
      ))}
    </>
  );
}
