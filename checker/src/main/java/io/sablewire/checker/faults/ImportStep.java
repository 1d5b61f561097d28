package io.sablewire.checker.faults;

/** The steps of an import that needs an image, in their order. */
public enum ImportStep {
  /** The API node reads and sorts the file. */
  UPLOAD,
  /** It writes the new generation. */
  LOAD,
  /** A builder reads that, and no edge node has the image yet. */
  COMPILE,
  /** An edge node has the image. */
  DISTRIBUTION,
  /** The image is staged, and the API node merges the last edits. */
  COMMIT,
  /** The import is saved, and a builder makes the image live. */
  SWITCH
}
