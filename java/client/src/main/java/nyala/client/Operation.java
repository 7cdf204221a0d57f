package nyala.client;

/** What a write does with each row. Columns that it leaves out keep their values. */
public enum Operation {
  INSERT(1),
  UPSERT(2),
  UPDATE(3),
  DELETE(4),
  /** Adds to the integer columns of an existing row. */
  INCREMENT(5);

  final int nativeCode;

  Operation(int nativeCode) {
    this.nativeCode = nativeCode;
  }
}
