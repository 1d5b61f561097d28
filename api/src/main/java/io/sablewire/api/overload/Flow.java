package io.sablewire.api.overload;

/** The writes of one account to one zone id or domain name. They execute in order. */
public record Flow(String account, Object target) {
  /** The account of an operator's requests. No real account has an empty name. */
  public static final String OPERATOR = "";
}
