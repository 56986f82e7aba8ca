// Paths are relative to the repository root, from which `npm run lint` runs ESLint.
import js from "@eslint/js";
import globals from "globals";

const MARKUP_PROPERTIES = ["innerHTML", "outerHTML", "insertAdjacentHTML", "setHTMLUnsafe"];

export default [
  { ignores: ["clients/javascript/types"] },
  js.configs.recommended,
  {
    rules: {
      eqeqeq: "error",
      "no-shadow": "error",
      "no-var": "error",
      "prefer-const": "error",
      "no-restricted-properties": [
        "error",
        ...MARKUP_PROPERTIES.map((property) => ({ property, message: "Truck ids must stay text; use createElement." })),
      ],
    },
  },
  {
    files: ["server/**/*.js", "clients/javascript/skyline-client/*.js", "console-tests/{browser,support,tools}/*.js"],
    languageOptions: { globals: globals.browser },
  },
  {
    files: ["console-tests/**/*.js", "clients/javascript/test/*.js", "examples/**/*.{js,mjs}"],
    languageOptions: { globals: globals.node },
  },
];
