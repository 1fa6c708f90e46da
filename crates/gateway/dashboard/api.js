// Holds the viewer's token, and reads the API with it.

const REQUEST_TIMEOUT_MS = 15000;
const TOKEN_KEY = "hashfold-token";

class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export function hasToken() {
  return Boolean(sessionStorage.getItem(TOKEN_KEY));
}

export function forgetToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/**
 * Takes a token alone, in quotes, after "Bearer", or in the JSON that `token create` prints.
 * Returns false if `text` is none of these.
 */
export function storeToken(text) {
  const pattern = text.includes("{")
    ? /"token"\s*:\s*"([!#-~]+)"/
    : /^\s*(?:bearer\s+)?["']?([!#-&(-~]+)["']?\s*$/i;
  const token = text.match(pattern)?.[1];
  if (token) sessionStorage.setItem(TOKEN_KEY, token);
  return Boolean(token);
}

/** Omits the empty values of `parameters`. */
export async function fetchResponse(path, parameters = {}) {
  const entries = Object.entries(parameters).filter(([, value]) => (value ?? "") !== "");
  const response = await fetch(`v1/${path}?${new URLSearchParams(entries)}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch((cause) => {
    throw new Error("the node does not answer", { cause });
  });
  if (response.ok) return response;
  // A proxy's error is not JSON.
  const body = await response.json().catch(() => ({}));
  throw new ApiError(response.status, body.error ?? `HTTP status ${response.status}`);
}

export async function fetchJson(path, parameters) {
  return (await fetchResponse(path, parameters)).json();
}
