package org.accrete.formats;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.URISyntaxException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The value under one of astropy's masks is never read as data. */
@ParameterizedClass
@ValueSource(strings = {"masked.hdf5", "masked-datasets.hdf5", "masked.parquet"})
class MaskedValuesTest {
  @Parameter String file = "";

  private TestInputs read(String columns, String option) throws URISyntaxException {
    return TestInputs.of(TestInputs.sample(file), columns, "group=table", option);
  }

  @Test
  void aMaskedFloatIsTreatedAsNaN() throws URISyntaxException {
    read("id mass:float", "columns=id:mass").fails("mass[1]: the value is masked", "nan=");
    assertEquals(List.of("1|1.5", "3|3.5"), read("id mass:float", "nan=skip").rows());
    assertEquals(List.of("1|1.5", "2|-1", "3|3.5"), read("id mass:float", "nan=-1").rows());
  }

  @Test
  void aMaskedIntegerIsMissingUnlessItsMaskIsReadToo() throws URISyntaxException {
    read("id host", "columns=id:host").fails("host[2]: the value is masked");
    assertEquals(List.of("1|7", "2|8"), read("id host", "nan=skip").rows());
    assertEquals(List.of("1|7", "2|8", "3|-1"), read("id host", "nan=-1").rows());
    assertEquals(List.of("7|0", "8|0", "9|1"), read("a b", "columns=host:host.mask").rows());
  }
}
