// The analyst's token. It is kept for this tab alone, and is never part of an address.

const KEY = "baton-token";
const [dialog, input, cause, forget] = ["sign-in", "token", "sign-in-cause", "forget-token"].map((id) =>
  document.getElementById(id),
);

export const token = () => sessionStorage.getItem(KEY);

/** Returns when the dialog closes. Requests that were refused together share one. */
export function askForToken(why) {
  if (!dialog.open) {
    cause.textContent = why;
    dialog.showModal();
  }
  return new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
}

dialog.addEventListener("submit", () => {
  sessionStorage.setItem(KEY, input.value.trim());
  forget.hidden = false;
});
dialog.addEventListener("close", () => (input.value = ""));

forget.hidden = !token();
forget.onclick = () => {
  sessionStorage.removeItem(KEY);
  location.reload();
};
