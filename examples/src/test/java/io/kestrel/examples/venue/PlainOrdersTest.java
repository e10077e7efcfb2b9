package io.kestrel.examples.venue;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quickfix.Message;

class PlainOrdersTest {
    @ParameterizedTest
    @CsvSource({
        "167,OPT,false",
        "167,CS,true",
        "460,5,true",
        "460,2,false",
        "65,WI,false",
        "99,5,false",
        "15,JPY,false",
        "15,USD,true",
        "21,1,true",
        "58,hi,true"
    })
    void orderIsPlainOnlyIfEachFieldIsHonouredOrChangesNothing(int tag, String value, boolean isPlain) {
        Message order = FixTrader.limit("a1", '1', "100", "1");
        order.setString(tag, value);

        assertThat(PlainOrders.isPlain(order)).isEqualTo(isPlain);
    }
}
