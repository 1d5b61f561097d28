package io.sablewire.core.model;

/** Input that breaks a rule of the model. The message is written for the user who sent it. */
public class InvalidInputException extends IllegalArgumentException {
  public InvalidInputException(String message) {
    super(message);
  }

  public InvalidInputException(String message, Throwable cause) {
    super(message, cause);
  }
}
