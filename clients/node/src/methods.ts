import { fileURLToPath } from "node:url";
import { loadSync } from "@grpc/proto-loader";
import type { AdminDefinition } from "./generated/keel/v1/Admin.js";
import type { KeelDefinition } from "./generated/keel/v1/Keel.js";

// The build copies keel.proto here, and generates its types with the same options.
const proto = fileURLToPath(new URL("keel.proto", import.meta.url));
const services = loadSync(proto, { longs: Number, defaults: true });

export const Keel = services["keel.v1.Keel"] as unknown as KeelDefinition;
export const Admin = services["keel.v1.Admin"] as unknown as AdminDefinition;
